# L505: a revocation during the upgrade from 0.7.0 undoes a confirmed withdrawal

**Partly fixed.** An independent test found it, `commands/revocation_undoes_withdrawal`, which still fails. A resident withdraws a name on the side of 0.7.0, and the operator revokes that box with both programs. The new side keeps the name.

**Fixed part.** A final list kept a withdrawal only if it superseded a listed ID, and an imported one supersedes none. A non-empty list now keeps all imported withdrawals, so the name ends as soon as any old box brings its withdrawal.
Keeping only those that cover a listed naming does not converge: the withdrawal deletes that naming, and then covers nothing. The command also lists the withdrawals that it knows, so that boxes of 0.8.0 keep the same entries.
The test is `withdrawal_that_the_operator_had_not_seen_ends_a_kept_name`.

**Why the rest cannot be fixed.** Compare two runs: the script's, and the same without the withdrawal, which is `commands/kept_names_lost_after_old_revocation`.

1. The two sides share no protocol, and the author is off from the withdrawal on. So the new boxes and the new program have the same inputs in both runs until an old box is upgraded.
2. Before that, the released program of 0.7.0 revokes the author. Each old box then deletes all its records: the naming in one run, and the withdrawal in the other.
3. So every later input is equal too. The name must end in the first run, and stay in the second.

Only the old boxes know the difference, before step 2. The command therefore warns while a member runs 0.7.0, and tells how to compare the names there. Refusing the revocation until then would keep a stolen box in the mesh.
The same holds for a name that only the old side has confirmed. A withdrawal is also lost if a later name has replaced it in its slot.

An independent test checked step 2 on the released program: the old box deletes the withdrawal's file when it saves the revocation. Step 1 rests on the separate protocols, and on commands that reach no box of 0.7.0.
