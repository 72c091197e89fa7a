# Names across a replacement of the operator's key

**Problem.** Five bugs lost or revived a name at a key replacement: [L506](bugs/L506-name-lost-during-key-change.md), [L507](bugs/L507-renamed-text-lost-after-key-change.md),
[L742](bugs/L742-kept-name-lost-after-key-change.md), [L746](bugs/L746-damaged-name-lost-after-key-change.md) and [W745](bugs/W745-removed-name-returns-after-key-change.md).
They have one cause. In a mesh, a name's state is the merge of many replicas. An enrolment replaced that with single cards: the author's alone said which names exist, and any one other card could veto a name with a hash that had no version.

**Invariant.** A name returns if any of the cards that its author asks has it in effect, unless some card has a *later* end of it.

## Options

None but the last was built, so there are no figures to compare.

- **Hash the IDs of the ended namings.** A checkpoint ends up to 256, and a box publishes 64 hashes for the whole building.
- **Refuse the enrolment while a text is damaged.** By then the other boxes may have left the mesh that could repair it.
- **Let any box sign another's name.** Its resident could no longer withdraw it.
- **Merge the whole former log on request, without hashes.** Exact, but authors of 0.8.0 read only the hashes, and an author that asks a few peers misses a withdrawal that few have.
- **Versions for the ends, and copies for the names.** Chosen.

## The design

- **Ends have versions** (`former_keys.rs`). Two words after the hash of a withdrawal or checkpoint give its version, and the author ignores an end below its naming's. Boxes of 0.8.0 read the same list, and take those words for other names' hashes. An empty final list of kept names ends everything.
- **Every box keeps a copy of every name** (`former_log.rs`): the signed entry and its text, in up to 64 files under `records/`, for at most 30 days without a restart. It also keeps the entries of its own former IDs.
- **The author asks eight former members** (`recovery.rs`), and further ones while it lacks a text. It verifies each naming with its own former key, so a member cannot make it sign another text. Only a box that proves the author's ID gets a copy, since the mesh may be another building.
- **A second copy of a card** ([L43](bugs/L43-second-enrolment.md)'s limit) now offers a name unless the first has withdrawn it. Since 0.8.0 every such withdrawal is an entry, and the box reads the quorum first.
  Once the first copy's checkpoint has dropped its markers, after about 64 namings, a name without an entry counts as withdrawn.

## Costs

- A former key's record grows by up to 640 bytes. Each start in the 30 days sends eight small requests.
- The copies take as much flash as the building's names, usually at most 8 MiB. `reset` keeps them, and each is [deleted once its name has returned](bugs/S921-withdrawn-text-stays-after-key-change.md).

## What remains

- **Boxes that enrol with 0.8.0** publish no versions and keep no copies, so upgrade before replacing a key.
- **A kept name whose box never returns** has no author to sign it. Every box writes its text to `former-names/` and warns, and `template name` restores the same name. So it does for [a dead box that was never revoked](bugs/L922-dead-box-name-lost-after-key-change.md).
- **A dishonest member can keep a name private** (L31), until its resident repeats `template name`. Hashes carry no proof. Ignoring an unproven one would revive a withdrawn name whenever its honest witness runs 0.8.0, which has deleted the signed withdrawal.
  Once no such box remains, witnesses could keep withdrawals among their copies. That was not built.
