# An office box without a member list inserted a replaced text

**Found by** a model that tested 0.6.0: `records/damaged_restore_outdated`.

**How it showed.** After a restore from a damaged backup, it answered with version 1 for some seconds.

**Cause.** Finding itself at a join address made it a whole mesh, although its second join address was running.

**Fix.** It [tries the other join addresses first](W2-split-mesh.md). A box that lists no other member counts as isolated unless all its join addresses are its own.

**Test.** `first_box_without_a_member_list_asks_its_other_join_address_before_a_request`.

**Cost.** A building's first box, while alone and with a second join address, delays prompts with a template in its first minute.
