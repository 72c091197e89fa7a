# P17: Staging bypassed the check for names that differ only in case

**Found** by a model that tested 0.6.0, with `records/staged_case_duplicate`.

**Cause.** The check read `/v1/models`, which omits a template that is only staged. It also skipped names that had been removed.

**Fix.** It reads the template records, whenever an edit creates or restores a template.

**Test.** `name_that_differs_from_a_staged_template_only_in_case_is_refused`.

**Cost.** Such a command downloads all templates, as `template list` does.
