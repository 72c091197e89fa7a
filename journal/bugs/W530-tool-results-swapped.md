# W530: A result with an ID was paired with another call that had none

**Found by** an independent test, `requests/tool_results_swapped`. Of two calls, only the second had an ID. The results were in order, and the box swapped them.

**Cause.** A result took the first free call that had its ID or no ID, although a later call had exactly that ID.

**Fix.** A result whose ID is that of a call matches only such a call, and those results are matched first. The second rule matters if another result has an ID that the client invented.

**Test.** `result_with_an_id_skips_an_earlier_call_without_one`, which fails with 0.8.0's program.
