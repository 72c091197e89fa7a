# S44: The building view through a box with sharing off showed which template it used

**Found by** a model, with an operator's link to that box and a cache too small for all templates.

**Cause.** S17's fix redacted only the reports that a box sends to others.

**Fix.** The viewing box redacts its own report too.

**Test.** `view_through_a_box_with_sharing_off_omits_which_templates_it_has_cached` failed before the fix.
