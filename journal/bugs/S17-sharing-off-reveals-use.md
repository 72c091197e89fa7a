# With sharing off, neighbors saw when a box was used, and for which template

A model found this with the cases `privacy/sharing_off_reveals_template_use` and `privacy/sharing_off_prompt_sends_packets`.

**Causes.** The health report said which templates were cached, which a prompt changes. And after a start, the first template prompt started the check for newer records.

**Fix.** Such a box reports only that it has received a template. Three other flags could also change with a prompt, and are omitted too: a full card, a failed save and
a failed audit. It publishes no evidence. It catches up by itself after a start or a pause, and a prompt only waits for that.

**Test.** `box_with_sharing_off_does_not_report_which_templates_it_has_cached`.

**Cost.** The building view never counts these boxes as having computed a template, and does not show their card's problems. Their own page and `doctor` do.
