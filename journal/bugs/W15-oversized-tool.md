# W15: One oversized tool removed the constraints of later tools

**Found** by a model, with the case `clients/oversized_tool_disables_others`.

**Cause.** A refused schema stayed in the request's totals.

**Fix.** Only an admitted schema is charged. That alone would let a tool just below the limit do the same, so strict tools are admitted first, and then the smallest. A tool without a grammar is still validated.

**Test.** `real_model_constrains_a_small_tool_after_a_large_one`.
