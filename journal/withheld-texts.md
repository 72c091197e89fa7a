# Texts that wait for a quorum read

A box can have a text that it must not send, and be unable to know that from its own card. Two bugs had that form.

| Text | What the box may lack | Withheld until |
| --- | --- | --- |
| Its own naming, loaded from flash (W406) | The withdrawal | Any quorum read ends |
| Any text, once it has one from another zone (S583) | Its zone's revocations | A read of a named set has fetched them |

Both are decided where chunks are sent, and the response is the gate's `Withheld`, which 0.8.0 retries. A withheld request starts the box's first read, which could otherwise be minutes away.

## Options

None of the rejected ones was built.

- **Withhold the entry instead of the text.** Digests would differ, and every merge with the box would fail or repeat.
- **Let a blank gateway refuse texts.** It learns whether its zone is new only from the directory, which arrives after them.
- **Copy revocations into the directory.** It would miss those that 0.8.0 has signed.
- **Withhold only the foreign texts.** A requested base reveals part of a text, and the read takes one round of requests.

A zone that was never linked has no quorum, and so is exempt. A gateway that starts with a caught-up log waits for one read, with or without a quorum: it has its zone's earlier revocations, and a zone without a quorum would otherwise get entries whose texts never arrive.
Imported namings are exempt, because a merge needs their blobs, so two restarted authors could block each other's reads.

## Limits

- A box that is not the author still spreads a withdrawn name from an old card.
- A revocation in a zone whose link has never succeeded is not protected from a replacement gateway.
