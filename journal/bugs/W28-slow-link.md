# On a slow link, a box answered with texts that it knew to be replaced

**Found by** a model that tested 0.6.0: `core/slow_link_outdated_text`.

**How it showed.** Five edits that need 24 s at 100 kbit/s had not arrived after 60 s, and the box answered with version 1.

**Cause.** After 5 s, every queried peer began its own download of the same record, beside that of the sync. The timeout then ended the check for all later requests.

**Fix.** While a check gets at least 12 kbit/s, its other downloads and those of syncs wait. A check that times out is repeated, and a request that it could not serve gets a 503.

**Test.** `box_on_a_slow_link_downloads_each_missed_template_once`.
