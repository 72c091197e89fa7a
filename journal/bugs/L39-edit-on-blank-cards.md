# L39: An edit that three new cards confirmed vanished after the merge

**Found** by a model that tested the fixes, with `operator/blank_cards_lose_edit`.

**Causes.** A restored computer took three new boxes for the whole building. And an old version was retained as a conflict only if a list of seen revisions named it, which 0.6.0 never wrote.

**Fixes.** A restored computer that has seen no building publishes no template in a mesh without templates, unless it gets `--accept-members`.
In a mesh of up to 200 boxes, an edit without a list of seen revisions has a marker record. Boxes retain and flag the marked version if it leaves the stored history without any list naming it.

**Failed attempt.** An edit inherits the trusted boxes, which can show without any marker that a revision is no ancestor. That retained more revisions than the property test of retention allows.

**Tests.** `restored_computer_confirms_no_edit_on_a_batch_of_new_cards` and `edit_of_a_separate_mesh_is_flagged_beside_a_long_history_of_an_earlier_release`.

**Second fix.** A closure that the computer itself has made no longer exempts a mesh without templates, because the operator usually closes the new cards' invitation first.
`restored_computer_confirms_no_edit_on_new_cards_whose_invitation_it_has_closed` failed without that. Ignoring all closures also refused a building that 0.6.0 had installed, as a model found (`computer_that_installed_with_an_earlier_release_publishes_the_first_template`).
So new cards still pass if a third computer, or 0.6.0, has closed their invitation: that equals such a building.

**No fix is possible for the computer that created the key** ([L45](L45-copied-key-skips-guard.md)). Take two histories in which it creates the key and an invitation, and blank cards enrol with it and reach only each other:

1. Nothing else happens. This is the operator's guide of every release, so the first template must be confirmed.
2. A copy of the key has also installed a building, which has a longer history of that template.

The computer's files and every packet that it or the cards can receive are equal in both, however long they wait. So the edit is confirmed in 2 as well.
Nor can it win at the merge. Boxes of 0.6.0 put the highest version into effect, the guide requires version 1 here, and no box has the key to sign another.
It therefore ends like an edit on the smaller side of a partition: stored, flagged, and in effect after `rollback --to`.

**Cost.** One small record with each of a template's first nine edits. If a computer with 0.6.0 makes the next nine, the marked version is flagged once without cause.
The building's own evicted revision of that version can return from a file at a restart, and is then flagged too.

**Follow-up.** An independent model that tested the fix found a regression: a restored computer recorded no members until the first closure, which could then expel boxes that it had listed.
It now records them (`restored_computer_remembers_the_boxes_of_an_open_invitation`).
It also lost the edit beside 102 versions, so the list keeps the first nine permanently (`edit_of_a_separate_mesh_is_flagged_beside_more_versions_than_the_list_holds`).

## Fixed by the register

The proof above shows only that the edit cannot be *refused*. That it could not win followed from the record format, which had no time.
An edit is now an [entry](../register.md) with its parents and the time of the operator's computer. The blank cards' version 1 and the building's last version are concurrent, so the later one is in effect,
and the other stays stored and flagged. The version number can therefore decrease at a merge. With a clock that is behind the building's last edit, the result is that of 0.7.0: stored, flagged, and in effect after `rollback --to`.

The expected failure required the guide's own first publication to fail, which no design can meet. Its replacement keeps the scenario, merges the two meshes, and asserts the text in effect:
`first_edit_on_a_blank_card_is_in_effect_after_the_merge_with_the_building`. `later_edit_on_blank_cards_is_in_effect_beside_a_longer_history` checks the entries alone.
The marker records and the lists of seen revisions are no longer signed.

## Open: a clock that is behind

Take the building's last edit A, with the time 200, and the blank cards' edit C, with the time 100. Neither computer has seen the other's entry.

1. Both clocks are right. A is the later edit, and must be in effect.
2. C was made later, on a computer whose clock is behind. C must be in effect.

Both histories sign the same bytes. Boxes have no battery-backed clock, and can be off for any time between an edit and the merge, so their uptimes need not order the edits. The merge then has equal inputs, and one history gets the earlier edit.
That excludes a complete fix. Boxes that have run since the edits could order them, but boxes without that evidence, and all of 0.8.0, would put the other text into effect.
Raising a computer's time to the latest that it has seen does not help, because this one has seen none. Refusing C is [impossible too](L45-copied-key-skips-guard.md). C stays stored and flagged, and `rollback --to` puts it into effect.
The expected failure is `known_issue_edit_on_blank_cards_is_in_effect_although_its_clock_is_behind`.
