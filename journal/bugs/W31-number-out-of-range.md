# W31: A call with 1e400 was returned as text

**Found** by a model, with a required tool whose parameter is a number.

**Cause.** The parser read the arguments as `f64`, and took the error for text.

**Fix.** Such a number keeps its text, like other inexact ones, and is validated as the largest double.

**Test.** `test_call_keeps_all_digits`. The search for the closing tag had the same mistake: `closing_tag_in_a_string_may_follow_a_number_beyond_a_double`.
