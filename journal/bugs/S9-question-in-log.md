# S9: The manual's `sudo kvmesh ask` logged the question

**Found** by a model, with the case `privacy/ask_question_in_system_log`.

**Cause.** `ask` took its texts only as arguments, and sudo logs those.

**Fix.** Without a question, `ask` reads one line from the terminal, or all of standard input. `--system-file` replaces `--system` likewise. The manual uses these forms, and the arguments keep working.

**Test.** `ask_takes_private_text_without_arguments`.
