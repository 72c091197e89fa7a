# W12: A removal's version resolved to a later text

**Found** by a model that tested 0.6.0, with `operator/removed_version_text`.

**Cause.** `find_text` skipped revisions without a text in effect, and the property test's oracle did the same.

**Fix.** Such a version is an error. The history records of 0.4.0 and earlier do not distinguish a removal from a publication that was followed by a staging, so their
versions still resolve to the next text.

**Tests.** `version_without_a_text_is_neither_shown_nor_restored`, and the property tests of `template_history`.

**Cost.** None.
