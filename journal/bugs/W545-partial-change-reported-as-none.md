# W545: "nothing was changed" after a confirmed step

**Found** by an independent test, `quorum/partial_change_reported_as_none`. The quorum failed between the staging and the activation of `--when-ready`, or between two templates of `republish`.

**Cause.** Each step reported its own refusal as that of the command.

**Fix.** The sessions of one command share a flag that its first submission sets. `ChangeOptions::create_refusal` then no longer returns `Refused`. That also covers the second step of `revoke`, and the causes that other zones report. Both commands name the steps that they have submitted.

**Cost.** None.

**Test.** `failure_after_a_confirmed_step_names_that_step`.
