# Unshared texts left the box after a slow or failed read

A model found this with the case `box/unshared_text_leaves`: texts were used and unshared while the other boxes were off. After a restart with unreadable, slow or damaged
withdrawal files, the box sent them.

**Cause.** A box that is its own text's rendezvous box kept a second copy in its table, and served it unless the withdrawal was in memory. The library took a failed read
or listing for absence, and never tried again.

**Fix.** Only the library's copy is served, and a withdrawal overwrites it, so losing the withdrawal cannot bring the text back. The library keeps advertised texts from expiring.
It retries failed reads, and until then neither serves the entry nor overwrites its file, except with a withdrawal. No rendezvous request names a withdrawn text.

Saving a withdrawal does not wait for the load, and `/status` takes no lock that spans a write. That is what a hung read blocked in `box/hung_template_read`.

**Tests.** `unshared_text_stays_on_the_box_if_its_withdrawal_is_unreadable_or_damaged` and `marked_text_is_listed_again_once_its_file_is_readable`.

**Cost.** A box that cannot list `templates/` serves no text.
