# W930: "MWh" became "mWh", and "M" became "m"

**Found by** an independent test.

**Cause.** Only a constant of under three bytes with a capital kept its case, and only in a call. Optional keys had no check.

**Fix.** `changes_symbol` compares each word of both spellings, for calls, formats and optional keys. A word keeps its case if it has one letter, or up to four and looks like a symbol. "On", "OFF" and "EN" are still converted.

**Cost and limits.** `"b"` for `"B"` and `"kwh"` for `"kWh"` get a 400, and such an optional key is omitted. The rule is one of spelling, so "Cal" still becomes "cal". A constant that a format forces stays a choice.

**Tests.** `case_of_a_symbol_is_never_converted`.
