# S38: An answer could control the terminal

**Found by** a model, by reading. `kvmesh ask` printed escape sequences as they came, and a neighbor's named template can dictate the answer.

**Fix.** On a terminal, control characters other than line feeds and tabs are replaced, as in other commands. A pipe or a file gets the exact answer.

**Test.** `test_answer_cannot_control_a_terminal`.
