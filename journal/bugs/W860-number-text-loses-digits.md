# W860: A call's number lost its trailing zeros when it became a string

**Found by** an independent test of the output rule, `reports/number_text_loses_digits`. The model wrote `"version": 3.10` for a string parameter, and the client got `"3.1"`.

**Cause.** `compact_arguments` printed the arguments from a `Value` before their conversion. That keeps a number's value, but not its text.

**Fix.** The arguments keep the model's text if a `Value` would print any number differently, as they already did if it would round one.

**Cost.** Such arguments keep the model's spaces, and `21.50` no longer arrives as `21.5`.

**Test.** `arguments_keep_the_text_of_each_number`.
