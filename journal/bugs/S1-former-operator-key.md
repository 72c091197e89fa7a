# A restart returned a box to a leaked operator key

**Found.** A model that tested release 0.6.0 found it with `operator/former_key_returns`.

**Cause.** `join --replace` did not record the former operator. An unreadable or damaged list counted as empty, and a box without credentials did not
check it.

**Fix.** Both paths record it in `enrol_box`. `identity/operator.json` names the operator if the credentials are damaged. An invitation in the data
directory is refused unless the list is readable, intact and lacks its operator.

**Tests.** `only_join_returns_a_box_to_a_former_operator`.

An independent model that tested the fix found that an upgraded box lacked `identity/operator.json`. Repairing its damaged credentials then counted as a
change of building, and erased the resident's shared texts without a notice. A start writes the file, the stored records decide if it is missing, and every
such erasure prints the notice (`replacing_damaged_credentials_of_an_earlier_release_keeps_the_shared_texts`).
