# P428: Right values in quotes got a 400

**Found by** the measurements of 0.8.0, whose manual stated it.

**Cause.** A call that was not strict had no conversions, and no number could have a unit.

**Fix.** All calls get the conversions, and [a unit that the schema expects](../output-rule.md#units) is dropped. See [the rule](../output-rule.md).

**Cost.** **Partly open.** About 12 % of Home Assistant commands still fail, in the inspected run all with `"device_class": ["light"]`, which its `enum` lacks. Any other class selects other devices, and omitting the filter selects more, so no conversion keeps the meaning.

**Tests.** `formats_and_calls_have_the_same_conversions`, `quantity_without_a_unit_takes_that_of_the_model_only_in_a_format`.
