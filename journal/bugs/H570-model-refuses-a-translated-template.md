# H570: A model rollout finished although the model refused a published template

**Found by** an independent test (`rollouts/translated_template_unusable_after_rollout`). A Ukrainian template got a 400 on every box.

**Cause.** Only the prompt with the most tokens of the old tokenizer was checked.

**Fix.** The attempt checks every published and staged text, and every prefix of each client profile, that the old model accepts. After the switch, the box also reports any published template that does not fit.

**Cost.** `selections` holds those texts during an attempt.

**Tests.** `model_is_checked_with_every_template_and_not_only_the_longest`.
