# `config set mesh=...` erased the table

**Found.** A model that tested release 0.6.0 found it with `upgrade/config_set_table`: sharing was turned on, and the API key removed.

**Cause.** Each value is also tried as a list, which serde accepts as a struct's fields in order.

**Fix.** A key that names a table is refused, with the list of its keys.

**Tests.** `invalid_changes_are_refused_by_name`.
