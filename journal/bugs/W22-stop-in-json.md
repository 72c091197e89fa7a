# W22: A stop sequence truncated JSON that was reported as complete

**Found** by a model, with the case `clients/stop_truncates_structured_output`.

**Cause.** Stop sequences applied regardless of the format and of open calls.

**Fix.** They do not apply to a JSON format or a required call. Validating the fragment would not do: a truncated number is valid. In text, a stop inside a tagged call ends the answer with `length`.

**Test.** `test_stop_sequence_never_completes_a_fragment`.
