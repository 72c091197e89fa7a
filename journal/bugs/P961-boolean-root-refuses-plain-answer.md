# P961: A plain "Yes, ..." or "No, ..." often gets a 400 for a boolean format

**Open.** An independent test found it, and `tests/reproductions/reports/boolean_root_refuses_plain_answer.py` shows it. Line numbers are those of the tested commit.

**Steps.** Ask the default model 16 yes-or-no questions with the format `{"type": "boolean"}` at temperature 0.

**Got.** Five get a 400, against two before the fix of W931 and none with 0.8.0, which forced a token. The others take 9 to 48 tokens instead of 3. With `num_predict` 8, one returned an empty content. "Answer with only true or false" avoids it.

**Promise.** docs/clients.md converts an unqualified "No, ...". The error also blames "JSON's syntax".

**Cause.** `is_explanation` (crates/kvmesh-schema/src/grammar/conversions.rs, `convert_to_boolean`) searches the whole paragraph for qualifiers and negations, so "only two positive divisors" in a later sentence refuses it.

**Remedy.** Search only the first sentence and the first word of the next, and end a root there.
