# W32: `format: date` yielded 2023-02-29

**Found** by a model, by asking to repeat that date.

**Cause.** llguidance's expressions allow 29 February in every year, and second 60 in every minute.

**Fix.** The grammar intersects these formats with a pattern that excludes both. Beside the client's own pattern, validation catches them.

**Test.** `grammar_has_no_path_to_an_impossible_key_or_date` and `test_invalid_output_is_an_error`.

**Cost.** The model cannot write a real leap second.
