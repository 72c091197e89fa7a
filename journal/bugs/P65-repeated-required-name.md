# P65: A name that `required` lists twice failed a valid answer

**Found by** a model. The answer had the property, but got a 400 for lacking it. 0.6.0 did not validate, and returned it.

**Cause.** The validator assumes distinct names, which only the meta-schema enforces. We skip that check, so that malformed annotations are harmless.

**Fix.** Repeated names are removed first.

**Test.** `repeated_required_name_counts_once` failed before the fix.
