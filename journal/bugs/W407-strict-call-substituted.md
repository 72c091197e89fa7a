# W407: A strict call replaced the model's name or arguments

**Found by** the measurements of 0.8.0, whose manual stated it.

**Cause.** Names, keys and constants of a strict or required call were choices.

**Fix.** A call has no choices, except for the name of a named `tool_choice`. See [the rule](../output-rule.md).

**Cost.** Of 216 calls, 14 fewer are wrong and 11 more fail. SmolLM2-135M rarely writes a valid call by itself, so `clients/tool_integer_rounded` now needs the default model.

**Tests.** `no_tool_constrains_the_name_or_the_arguments_of_a_call`, `test_client_gets_only_what_the_model_wrote`.
