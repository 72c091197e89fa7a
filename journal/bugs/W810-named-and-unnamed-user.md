# W810: A named user was merged with an unnamed one

**Found by** an independent test, as a lead. With one user message that had a `name` and one that had none, the model saw no name.

**Cause.** Names are rendered only if a chat has several users, and only named ones were counted.

**Fix.** Messages without a name count as one further user.

**Test.** `named_user_is_distinguished_from_an_unnamed_one`, which fails with 0.8.0's program.
