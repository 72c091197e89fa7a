# Only a read of a named set makes a box current

## The problem

0.8.0 took missing evidence for success. A box without a set counted any three boxes as a quorum, a fallback counted as a read, and a member counted without its text or with an unread segment.
Independent tests showed wrong answers or losses for each ([W350](bugs/W350-blank-join-address.md), [W537](bugs/W537-fallback-gives-404.md), [L500](bugs/L500-confirmed-without-text.md), [W539](bugs/W539-unread-segment-is-current.md)).

## The rules

1. `CurrencyTracker::handle_read_result` makes a box current only if the read's sets are named. Any other result ends waits and selects links as before, and is not retried. The first set starts another read.
2. A name is absent only after such a read that began after the request. With sharing off no request may start one, so the box [reads periodically](bugs/W702-sharing-off-404.md).
3. `QuorumTracker` counts a member only for what its flash has.

Both trackers have no I/O. `currency/histories.rs` checks the first after every sequence of six events, and the quorum model now asks it whether a read counts.

| Model scenario | States | Weakened rule, and the states until its counterexample |
| --- | ---: | --- |
| Four members and a restored card; the reader and two boxes lack the set | 79 | A read without a set counts: 17 |
| Three members and a restored card | 27 | A majority confirms: 13 |

## Options

- **A timer** (`4d253ca6`, reverted) waited 58 s for a first entry. No timer tells blank cards from a new building, and the longer reads failed five simulated tests. Those pass with rule 1, which changes no packet before the first set.
- **A majority of the listed members without a set** fails for blank cards, which list only each other.
- **Confirming no name without a set** was first rejected, on the wrong guess that it leaves residents without names. It is now [the rule](bugs/W871-first-set-misses-withdrawal.md).
- **A set in every test cluster** would have removed the tests' coverage of buildings without one. Only the tests that failed changed.
- **Replacing a dead member of three before each change** would keep such changes confirmed, but every edit would then take the handover's risk below. Only `quorum update`, a closure and a revocation take it. The guide's test showed that a closure must, because it admits the successor of a dead box.
- **Two more boxes in every read** would also cover the non-members that return with a former set. It was not built, because 600 readers would discover paths to them after a power cut. The members [ask for them](bugs/W872-former-set-read-by-non-member.md) instead.
- **Deleting an unread segment after a read** would lose a last copy to a transient error.

## The wait after a power cut

600 simulated boxes, `--routing hwmp` and SmolLM2's profile, in the two minutes after the power returns. No run had a violation.

| Workload, seed | TTFT p50 / p90 / max (s): 0.8.0 | With these fixes | p90 of the wait for the read (s) |
| --- | --- | --- | --- |
| `power-cut`, 101 | 0.63 / 3.1 / 18 | 0.61 / 4.2 / 17 | 2.4, now 2.2 |
| `staggered_power_cut`, 1 | 0.33 / 2.9 / 18 | 0.34 / 5.1 / 22 | 2.6, now 4.6 |
| The same, 2 | 0.49 / 10.8 / 27 | 0.49 / 11.3 / 30 | 10.0, now 10.5 |
| The same, 3 | 0.31 / 5.5 / 23 | 0.33 / 7.0 / 28 | 5.1, now 6.5 |

The median is unchanged. The p90 is 0.5 to 2.2 s higher in all four pairs, which is more than a tenth in three. Seeds differ by more than that, and each p90 rests on about 13 prompts.
A [later comparison](bugs/H44-staggered-boot-under-hwmp.md) found such differences between any two builds, and 0.1 s from the members' requests to two other boxes.

## What remains

This section first claimed that none of these has a fix, because each bad history looks like an ordinary one to the boxes that decide. An independent review refuted that: the histories are indistinguishable, but flagging an answer refuses nothing. Most are trade-offs.

- **A handover by two of three (W870).** A and B replace {A, B, C} while C is off, by `quorum update`, a closure or a revocation, and the new set confirms an edit. B gets its earlier card, and starts with C, cut off from the others.
  Their flash and messages equal those of a building whose A has just failed. A read of two could end waits and permit a handover, but make no box current. That was [tried](#only-all-three-make-a-box-current), and a second attempt [fixed it for boxes](bugs/W870-closure-hands-over-with-two.md).
  The model finds the history in `known_limit_handover_by_two_members_of_three_survives_a_restored_card`, and none without the restored card.
- **A former set after a recovery (W404).** A recovery writes nothing to a quorum of the old set. If those boxes then reach no box that knows of it, they see what they would see after a power cut in which the other boxes stay off.
  The argument holds only for such an isolated set. With working links, a member learns of the recovery unless both boxes that it asks have missed it or are silent, and [asks them before it counts for a non-member](bugs/W872-former-set-read-by-non-member.md). A member that was only paused, and has been asked since its start, does not ask again for others.
- **A confirmation on revoked boxes (L26, L873).** A computer that reaches only the former set cannot detect the recovery, and one that was used before it prints no notice. The edit is no longer lost, because [the members pull it](bugs/L26-confirmed-by-revoked-boxes.md#members-pull-the-edit).
- **The first set (W871)** can miss a resident's change that three other boxes have saved, so such a change is [no longer confirmed](bugs/W871-first-set-misses-withdrawal.md).
- **A set of one** on an old card cannot tell that the building has grown, if its join addresses are its own. This holds, unless a single box is never current.

## Only all three make a box current

This fix of W870 was built and not kept ([the patch](patches/W870.patch), whose documents describe it as applied). A read that had two members of a set of three ended the waits, and was repeated every 2 s until it had all three.

- **It works.** The model has no counterexample in 12,902 states, and finds one if two suffice. `quorum/closure_hands_over_with_two` passed three of three runs, with flagged answers after 0.2 s.
- **It flags answers although every box runs.** A read waits for the third member only during its grace period. `former_and_new_members_that_start_together_do_not_wait_for_each_other` failed, with a flagged answer after 462 ms. The other 344 tests of `mesh` passed. One test of `server` failed once, for an unknown reason, and passed alone.
- **It costs more than flags.** By the code, unknown names get a 503 while one of three is off. A box that starts meanwhile also postpones rollouts, and as a gateway neither starts comparisons nor sends texts. So one failure would cost all that, to prevent a wrong answer that needs a handover, a restored card and an absent member.

The [second attempt](bugs/W870-closure-hands-over-with-two.md) waits longer for the third member, and restricts the rule to `is_template_current` and the 404. A command's read of two still misses the edit.
