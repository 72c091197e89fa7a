# P770: Loading a new text delayed a prompt on very slow flash

**Found** by the regression case `gateway-reads-texts-during-a-prompt`, after other fixes had shifted its timing. With 0.19 s per operation, a prompt waited 0.55 s beyond its own reads.

**Cause.** [P147](P147-prompt-during-an-edit-on-slow-flash.md) left one read with a prompt's priority: the background load of a new template's text. The trace shows it in flight when the prompt arrived, so it added to one operation of each queue.

**Fix.** That load uses the queue of uploads. A first version let a waiting request read the text itself, which was again a third operation.

**Cost.** A request for that text can wait for one upload, or for up to 3 s while prompts read flash.

**Tests.** That regression case.
