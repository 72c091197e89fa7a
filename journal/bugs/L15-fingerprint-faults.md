# One bad read of a small file or the model deleted the cache

**Found.** A model that tested release 0.6.0 found it with `storage/state_format_read_error`, `box/calibration_fault` and `box/model_bit_flip`: all
blocks were deleted, and greedy answers changed.

**Cause.** The state format, the calibration and the model determine the fingerprint, and the store deletes other fingerprints' blocks. An unreadable
format file counted as an upgrade from 0.4.0, an unreadable calibration as none, and a damaged model as a new one.

**Fix.** The format file only ever holds `coded`, so its existence decides, and `endpoint.json` has a second copy. An unreadable calibration fails the
start. Each start records the size, modification time and digest of the model and its calibration, and refuses a file whose digest alone has changed.

**Tests.** `damaged_or_unreadable_file_keeps_the_coded_format`, `changed_content_is_refused_unless_the_file_was_written`.

**Cost and limits.** A start hashes the model once more. A box with a damaged model does not answer until the file is copied again. Damage from before
the first start of this version has no record to differ from.

My first version accepted any file with a new modification time, and the case's `--bit-flip` variant, which rewrites the calibration, still failed. The
record has 16 digests per file, and a calibration with one changed part counts as a bad copy.

An independent model that tested the fix found that a truncated calibration still selected `f16`. One that was valid at the last start must stay valid
(`truncated_calibration_is_refused`).
