# L401: During the upgrade from 0.7.0, the later edit of the old side is not in effect

**Open.** A review of [the import](../register.md#importing-040-to-070) found it. Boxes of 0.7.0 and later ones share no protocol, so each side confirms its own edits. After the last upgrade, any entry outranks an imported record.

**Why no rule can order them.** From version 1, one computer publishes B on the upgraded side at noon, and another publishes C with the program of 0.7.0 on the old side.

1. C is published in the morning. B must be in effect.
2. C is published in the afternoon. C must be in effect.

A record of 0.7.0 has a version and no time, so C is the same version 2 in both. The sides exchange no packet until an old box is upgraded, and a box has no battery-backed clock that could date its file.
So the boxes' inputs are equal, and one history gets the earlier edit. The times of the files beside the second computer's key can date C, but that computer need never return. Neither edit can be refused: the released program confirms C, and the new side cannot tell old boxes from boxes that are off.

| Rule | It fails when |
| --- | --- |
| An entry outranks a record (chosen) | The operator edits on the old side last |
| A record outranks an entry | Any old box that was off returns with an edit that the upgraded side has missed |
| The higher version wins | The side with fewer edits has the last one |

The other text stays stored and flagged, and `rollback --to` puts it into effect. The upgrade steps of 0.8.0 say to repeat each edit on both sides.

**Test.** `known_issue_last_edit_is_in_effect_although_boxes_of_0_7_0_have_confirmed_it` is the expected failure.
