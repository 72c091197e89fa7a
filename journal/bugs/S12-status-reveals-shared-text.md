# `/status` returned shared texts without the owner token

A model found this with the case `box/status_reveals_shared_text`. It also noticed that the link of `kvmesh dashboard` contained the owner token.

**Cause.** The route did not identify its caller.

**Fix.** Other callers get only a count of the texts from `template share`, also after an edit of their base. They still get the names, and the texts that clients marked
with the header, because any client may mark a text and the page must list them. The link has a token that is derived from the owner's by a hash. It reads the page,
and gets a 403 from `/admin/shared-texts`.

The first version hid every entry whose suffix ended a shared text. A client could then have marked guesses and read the text backwards, so the match uses the whole text's ID.

**Test.** `status_has_shared_texts_only_for_the_owner_and_the_dashboard_link`. **Cost.** A page that was opened without the link shows that count instead of the texts.
