# P46: A box without its identity said that its templates do not exist

**Found** by a model that read the fix of H9, and reproduced by the test below.

**Cause.** Such a box runs like one that is not enrolled. So a template got a 404, and commands advised `kvmesh join`.

**Fix.** Both get a 503 with the code `unreadable_files`, which names the directory.

**Test.** `box_without_its_identity_or_records_names_them_as_the_cause_of_a_refusal`. **Cost.** None.
