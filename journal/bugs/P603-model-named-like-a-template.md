# P603: A rolled-out file with a template's name made that template uneditable

**Found by** an independent test (`rollouts/model_named_like_template`). The edit failed with "is the name of the model".

**Cause.** Only a publication checked for the conflict.

**Fix.** `rollout model` refuses such a file, and a publication checks only a new name.

**Cost.** The file must be renamed even if every box sets `model.name`.

**Tests.** `model_named_like_a_template_is_refused_and_one_without_a_source_is_a_problem`.
