# W35: With a reasoning-only chat template, thinking stayed on

**Found by** a model, with the case `clients/thinking_not_disabled`. The reasoning was returned as the answer, and `think: true` was accepted.

**Cause.** kvmesh only set `enable_thinking` to false. Some templates ignore that, and always end with an open `<think>`.

**Fix.** The renderer closes that element, and the API treats a template with `<think>` as having a thinking mode. No trained reasoning model was available to try it with.

An independent model then showed the same with `<thought>` and `<|START_THINKING|>`. These are closed too, and the variable `thinking` is also false.
A template that asks for reasoning in plain words, as Apriel's does, is not recognized.

**Tests.** `reasoning_with_another_tag_or_variable_is_disabled` and `reasoning_that_the_template_opens_is_closed`.

**Cost.** Such a model answers without reasoning, as the manual says.
