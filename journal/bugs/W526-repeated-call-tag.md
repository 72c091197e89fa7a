# W526: A call after a repeated tag was text

**Found by** an independent test, `usage/repeated_call_tag`.

**Cause.** The response returned every tagged span that was no JSON as text.

**Fix.** Repeated tags are skipped. A finished answer whose tag has no call gets a 400, unless a sentence follows, or text mentions the tag. See [the rule](../output-rule.md).

**Cost.** Some greetings get a 400 instead of markup.

**Tests.** `tagged_call_that_cannot_be_returned_whole_is_an_error`.
