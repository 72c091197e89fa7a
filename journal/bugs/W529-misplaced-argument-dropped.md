# W529: A misplaced argument was dropped

**Found by** an independent test, `calls/misplaced_argument_dropped`.

**Cause.** `id`, `type` and every key beside `arguments` were ignored.

**Fix.** Only `"type": "function"` and an ID that starts with `call` are. See [the rule](../output-rule.md).

**Cost.** A call with another harmless key fails.

**Tests.** `tagged_call_that_cannot_be_returned_whole_is_an_error`.
