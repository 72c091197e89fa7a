# Staging a used text, or publishing it through another box, ended its fetches

A model found this with the case `core/no_fetch_after_new_origin`.

**Cause.** A text needs its publishing box's signature from the moment it is staged, and nothing signed a staged text. After a change of the origin, a new origin whose own certificate
was complete told nobody.

**Fix.** Staged texts are signed (P1). An origin sends its signature to a verifier whenever the advertisement would not complete another holder's certificate.

**Test.** `marked_text_is_served_after_it_is_staged`. It failed with the first version, because the origin stopped after one request, which arrived before the record.
