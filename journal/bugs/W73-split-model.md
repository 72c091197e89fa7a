# W73: A split model reused the state of other weights

**Found by** a model, which changed one embedding row in the second file. The box reused 64 tokens and answered ` piano` instead of ` table`.

**Cause.** The fingerprint and the damage check read only `model.path`, while llama.cpp also loads the files that its `split.count` implies. The test prompt at load time reads only its own tokens' rows.

**Fix.** `list_model_files` derives the files from the header, as llama.cpp does. The fingerprint, the damage check, the access check of `config set`, `doctor`, the reported size and the list of tensors all use it.
The last had hidden a second fault: a table of learned positions in a later file did not limit the context. It also lets a split model with Q8_0 weights reuse state at any position.
A single file keeps its digest, and so its fingerprint and calibration.

**Rejected.** Refusing split models would break boxes that run one. Deriving the files from the name alone would misread a merged file that kept its name.

**Tests.** `kvmesh-llama`'s `tests/model_files.rs`, and `damage_in_a_later_file_of_a_split_model_is_refused`.
