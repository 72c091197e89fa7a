# P1010: A short prompt waited for the import of a whole fetch

**Found by** a model that read the code for steps that cannot be interrupted.

**Cause.** The engine imported all contiguous fetched slices in one call: up to 2,300 tokens of the default model, or 0.9 s on the reference box.

**Fix.** One call ends at a block's end.

**Test.** `command_interrupts_the_import_of_fetched_state`, in which a command of 0.3 s took 1.9 s before.
