# W54: The grammar turned `\/` and `\u0026` into other characters

**Found by** a model, with the default model and granite-4.0-350m. A URL from a PHP or Go service came back with backslashes for its slashes, or with an ellipsis for `&y=2`.

**Cause.** [W49's fix](W49-unicode-escape.md) decoded only characters beyond ASCII, because the grammar allows those only in strings. After a backslash, the model had to finish another escape.

**Fix.** The decoder tracks whether it is in a string, and there decodes `\/` and ASCII too. llguidance's option for allowed escapes refuses `/`.
An escape can start only where the grammar allows a character that common encoders escape. Otherwise a backslash would compete with the first letter of every key.

**Failed attempts.** The first version did not track tokens without a backslash, and so allowed `\u0031` as a number. The second missed a token that ends one escape and starts another. The tests found both.

**Limit.** After free text with an unmatched quote, a call's `{` may be an escape. No model was seen to write that.

**Tests.** `ascii_may_be_escaped_only_within_strings` failed before the fix. `escape_cannot_start_where_only_letters_are_allowed` guards the restriction.
