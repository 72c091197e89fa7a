# W518: JSON mode turned "Hello" into a call

**Found by** an independent test, `calls/json_mode_creates_call`.

**Cause.** The grammar forced `{`, the model continued with the prompt's only example of JSON, and the response took that for an untagged call. JSON that only named a tool was a call too.

**Fix.** After a forced root, JSON in the form of a call is an error. An untagged call needs `arguments`, or `parameters` that are no schema. See [the rule](../output-rule.md).

**Cost.** Such a greeting gets a 400.

**Tests.** `test_answer_without_a_call_never_becomes_one`, `json_that_only_names_a_tool_is_text`.
