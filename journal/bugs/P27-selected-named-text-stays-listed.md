# A neighbor's named text stayed under "Marked as shareable on this box"

A model found this in a browser: it selected a neighbor's named text, had it withdrawn, and no command removed it from the list.

**Cause.** Selecting a named template marks its text, and the box recorded that like a text of its own household.

**Fix.** A text that another box has named is kept like any copy of another box's template, and expires like one.

**Test.** `named_text_of_a_neighbor_is_not_listed_as_marked_here`. **Cost.** Maintenance does not retry its signatures; the next prompt does.
