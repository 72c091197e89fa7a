# W933: A forced opening refused step numbers

**Found by** an independent test.

**Cause.** The prompt had to have every number of a forced value, including `"n": 1`.

**Fix.** A number is exempt if it is its object's first member, equals that object's position, has a key such as `n` or `step`, and is in an array named for steps or instructions. It is no evidence for the rest.

**Cost and limits.** Other numbered lists still get a 400. Exempting every position would return an invented `"quantity": 1`.

**Tests.** `forced_opening_may_number_its_steps`.
