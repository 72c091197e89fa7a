# S921: After a key replacement, a withdrawn text stayed on every box

**Found** by an independent test of [L746](L746-damaged-name-lost-after-key-change.md)'s fix, which had caused it (`commands/withdrawn_text_stays_after_key_change`).

**Cause.** A box deleted its copies of the former mesh's names only after 30 days without a restart. Until then a withdrawal left the text in `records/`, which `reset` keeps.

**Fix.** Once a minute, a box deletes the copies that their authors have signed or withdrawn in the new mesh.

**Limit.** The copy of a name that never returns, as on a box that has moved to another building, still stays for those 30 days.

**Test.** `copy_is_deleted_once_its_name_has_returned` fails without the fix.
