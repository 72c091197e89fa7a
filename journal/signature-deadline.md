# One deadline and one repair path for signatures

## Problem

A saved block enters no catalog until it has two signatures, and the brief counts its 30 s from the block. Seven bugs delayed them for minutes, or for ever:
[P269](bugs/P269-late-signatures-in-a-mesh-of-four.md), [P612](bugs/P612-busy-verifier-delays-catalogs.md), [P613](bugs/P613-growth-withholds-named-templates.md), [P614](bugs/P614-named-template-never-signed.md),
[P615](bugs/P615-open-invitation-withholds-copies.md), [P618](bugs/P618-small-context-verifiers-never-sign.md), and lost advertisements among 600 boxes.
Own marked texts, published texts and refused requests each had their own retry, and other texts had none. Waits added up: for a pass, for an advertisement, for congested relays, and for each verifier in turn.

## Design

**One schedule** (`trust/repair_schedule.rs`). Every template with a withheld block has an entry, and so has one that a prompt, a copy or a peer needs. The entry's deadline is set once:

- It is now, if this box is the text's origin.
- If every box may lack the same signatures, it is when their advertisement is due, plus up to 10 s at random. For a published text, that is one computation and 10 s after the last change of the texts or members.

**One path** (`trust/certification.rs`). A box signs, applies the advertisement, asks a neighbor whose summary lists the block, and from the deadline on asks the signers.
The neighbor is asked as soon as its summary arrives, so signatures spread from box to box without their advertisement.

**One turn** (`trust/signer_search.rs`). A signer keeps the turn only while it computes on time. It loses it by a refusal, by 3 s of silence, or by reporting that its job lags by a block.
A text that takes over 10 s starts that search during its prompt, because a verifier that started at the first token would finish too late.

**One rate.** Failing searches for common signatures are limited per box, across all templates, to what gives 48 per 15 s in the mesh. While a signer is computing or none responds, the limit is one per box and 15 s.
A box whose prompts have used the block is exempt until its third refusal. Each template's retries slow to a quarter of the time since a recovery or a change of the signers.

## Limits

- Promise 3 allows three contacts per 30 s. The deadline holds if one of the first three verifiers is idle, and the other three are asked up to 30 s later.
- A verifier that becomes busy near the end of a long text is replaced by one that starts from nothing.
- A verifier of 0.8.0, or a dishonest one, keeps the turn for one computation and 10 s, as before. Neighbors of 0.8.0 are not asked.
- A copy that no prompt of its box has used yields to congested relays, except on a sample of the boxes.
- Among hundreds of boxes, one that lacks common signatures after a refusal, or after three if it has used the block, asks again only after minutes, unless a neighbor lists them, the signers change or a prompt uses the text.

## Options

These were argued, and only the chosen design was built.

| Option | Why not |
| --- | --- |
| A reply that says "busy" | Any member could watch a household's prompts for free. "Late" is reported once, only for a job that a member's share has paid for, and depends only on that job's progress. The time of a short text's signature already tells more |
| Always ask three verifiers for a long text | It triples the computation. `idle_verifier_is_the_only_one_that_computes` excludes it |
| Ask a random neighbor in each pass, as a prototype did | While an origin works through a large library, 600 boxes would send 160 packets/s for nothing. A summary says which neighbor can answer |
| Send `Attest` to the neighbor, which 0.8.0 understands | The neighbor would adopt the template, and advertise it if it had missed the advertisement too |
| Rank only verifiers that are admitted, idle or large enough | It changes who may sign, and boxes of 0.8.0 would disagree |

`GetAttestations` returns only the two signatures that a fetch of the saved block returns too. Its request names a template that the requester holds, which a neighbor may know.

## What failed

- Requests for copies let a member spend more than its share: 754 s of another box's engine, against a test's limit of 740 s. They are now charged to the text's only user too.
- A box that had blocked a text's only origin made three verifiers compute it in vain. It now asks nobody.
- Pacing every common search left seed 70026 of 600 boxes failing, with 129 s of an allowed 32 s, as before this change. It passes with the exemption for used blocks, which came after the measurements below.
- The new timing exposed [P1000](bugs/P1000-handover-ends-the-only-advertisement.md).

## Cost

One simulation each of 600 boxes, with workload seed 4901 and SmolLM2's profile, before and after this change alone. Neither had a violation. `house-update` ran before the charge to a text's only user.

| | `default-cache` | `house-update` |
| --- | --- | --- |
| Control packets/s, mean | 107.6 → 106.1 | 202.3 → 201.6 |
| In the busiest five minutes | 218.9 → 216.4 | 241.6 → 241.0 |
| Control airtime, worst five minutes | 2.3 → 2.5 % | 6.4 → 4.7 % |
| Excess time to the first token, p50 | 0.04 → 0.05 s | 0.12 → 0.12 s |
| p99 | 0.80 → 0.78 s | 5.82 → 6.16 s |

With real processes, a block whose first verifier was busy reached all catalogs 13.7 s after its save, instead of 61 s.

Before that exemption, 500 new small seeds had no violation, 200 of them under `hwmp`. Seed 70007 of 600 boxes and the large case `seed-1027` passed.
In `one-relay-serves-many-slow-boxes`, the worst wait for a signature fell from 42 s to under 1 s, and a catalog is still 20 s late.
