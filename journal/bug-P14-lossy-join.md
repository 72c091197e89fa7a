# P14: A box that joins at 90 % loss lacks the templates for minutes

**Open.** Found by a model, with the case `records/lossy_join`. After the fixes for catching up, the box lists all members, and answers 503. It still lacked the template after 333 s. Nothing specific was tried.

**Test.** `test_known_issue[P14]`.
