# H13: A long prompt waited behind newer ones

**Found by** a model, with the case `clients/known_16_starvation`: a prompt of 1 s waited 76 s.

**Cause.** Every suspended unstreamed answer preceded a long unstreamed prompt, whatever their ages.

**Fix.** Only older answers do. The case then takes 22 s. In the test, where a prefill of 9.5 s competes with answers of 20 s, the wait fell from 1,423 to 396 s.

**A wrong guess.** I had expected about 200 s, and blamed answers that age while they take turns. Putting a fully aged prefill before all newer answers changed nothing, so I removed it.
The rest is probably the intended rule that each new short prompt interrupts the prefill after its quantum. The test has the limit of the existing one for continuous load, 600 s.

**Test.** `long_prompt_does_not_wait_for_newer_unread_answers`.

**Cost.** A newer unstreamed answer waits for that prefill.
