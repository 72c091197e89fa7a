# `unshare` called a text private that another name still shared

A model found this with the case `privacy/unshare_keeps_marking`: the same file was shared under two names, one was unshared, and the next prompt sent the text.

**Cause.** The command removed one name, and printed its message without looking at the others.

**Fix.** It removes every name of the text, and lists them. If a longer shared text, a shared start of it, or one of the box's named templates still carries the text,
it names those and does not say "private". Refusing a second name would not have helped the boxes that already have one.

The withdrawal is also saved before the name is removed. A crash between the two writes had left a text that was served and had no name to unshare.

**Test.** `unshare_removes_every_name_of_the_text_and_reports_what_still_shares_it`. **Cost.** None.
