# S40: Closing a mistyped invitation ID succeeded

**Found by** a model. With one wrong digit and `--allow-empty`, the command reported success, and the real invitation still enrolled boxes.

**Cause.** Any whole ID was accepted. S5's fix added the comparison only to `revoke`.

**Fix.** An ID that no box, closure or journal knows is refused. `--allow-unlisted` closes another computer's unused invitation, as it revokes an unlisted box.

**Test.** `closure_of_an_unknown_id_requires_allow_unlisted` failed before the fix.
