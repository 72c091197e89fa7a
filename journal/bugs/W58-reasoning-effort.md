# W58: Thinking stayed on if the template's switch is `reasoning_effort`

**Found by** a model, with a published chat template and random weights. No trained reasoning model was available.

**Cause.** Only `enable_thinking` and `thinking` were set.

**Fix.** `reasoning_effort` is `none` if the template mentions that value and accepts it. Others, such as that of gpt-oss, have no such level, and would print any word.
Their prompts stay as they are, and the manual no longer claims that thinking is always off.

**Test.** `reasoning_effort_is_none_if_the_template_has_that_level` failed before the fix.
