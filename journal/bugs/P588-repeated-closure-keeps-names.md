# P588: `--remove-names` on a closed invitation exited with 0, and ended no name

**Found** by an independent test, `commands/repeated_closure_keeps_names`.

**Cause.** The option applied to listed members, and the expelled boxes were no longer listed. `revoke` refused their IDs for the same reason.

**Fix.** `revoke` accepts an expelled box that has names. The closure fails while such a box exists, and lists the IDs. It cannot end those names itself, because no record tells which invitation an expelled box had used.

**Cost.** One `revoke` per box.

**Tests.** `repeated_closure_tells_how_to_remove_the_names_of_an_expelled_box`.
