# H201: `publish --when-ready` stopped after the staging while a zone was unreachable

**Cause.** Like any edit, the staging had to be confirmed in every zone. So one silent zone kept the old text in effect in all others, where a plain `publish` would have replaced it.

**Fix.** No promise depends on this staging, so a silent zone causes a warning. The publication that follows names the zone, and exits with 3.

**Test.** `publication_when_ready_is_activated_although_a_zone_is_unreachable`.
