# P593: one offline zone kept a model from every zone

**Found** by an independent test, `zones/offline_zone_withholds_model`. The rollout spread, but no box had its file.

**Cause.** `rollout model` returned on an unconfirmed change, before the upload. `template republish` likewise stopped after its first template.

**Fix.** Both continue after an unconfirmed step, and exit with 3 at the end.

**Cost.** `republish` waits for an unreachable zone once per template.

**Test.** `unreachable_zone_skips_no_later_step_of_a_command`.
