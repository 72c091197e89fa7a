# P940: A template with the default model name waited twice after an outage

**Found** by an independent test of the fix of [W78](W78-template-with-the-base-name.md), `log/default_name_double_wait`. The first request on a box that had noticed an outage took 3.6 s, where 2 s are promised. With another name it took 1.8 s.

**Cause.** The request waited 1.8 s as one for the default name, without a prefill, and then 1.8 s as one for a template.

**Fix.** One predicate selects between the two waits. A box that has a template of that name takes only the template's wait.

**Cost.** None. If the first wait delivers the template's entry but no read quorum, the second wait still follows.

**Test.** `template_with_the_default_model_name_waits_once_after_an_outage` failed without the fix.
