# W861: "20%" became 20 where the schema asked for 0.2

**Found by** an independent test of the output rule, `reports/percentage_in_fraction`, with the description "As a decimal, e.g. 0.15 for 15%".

**Cause.** Any `%` in a description counted as the number's unit. The names of scales also lacked "million" and "smallest unit".

**Fix.** A text with `%` names another scale if it has the word "decimal", or a number other than 0 and 100. The missing names were added.

**Cost.** With "1 to 100%", `"85%"` gets a 400.

**Limits.** The check reads only English words of the number's own key, title and description. [W932](W932-unit-in-context.md) adds camel-case keys and parents.

**Test.** `unit_stays_if_the_description_has_another_scale`.
