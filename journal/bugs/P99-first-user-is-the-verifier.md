# P99: A marked text was signed late if its first user was its verifier

**Found by** a model. Among eight boxes on 8 Mbps links, a marked text of 600 tokens took 7.6 s instead of 2.5 s, 10 s after its first use. It had appeared only with a path MTU of 1,320.

**The MTU was a coincidence.** Eight processes of 0.7.0 ran in network namespaces, each limited to 8 Mbps. The second user waited 7.7 to 9.2 s for one of four texts with an MTU of 1,500,
two of four with 1,320 on the interfaces, and one of four with 1,320 on the bridge. In the simulator, the same 4 of 12 texts were slow with either MTU.

**Cause.** The first prompt's lookup makes the first verifier compute the text at the same time. If the user is that verifier, the lookup stayed on its box, so the second signer
began only after the answer, and its 14 s had not passed. That affects one text in n, in a mesh of n boxes.

**Fix.** Such a box also asks the second verifier, if it knows no holder. That box would have computed the text anyway. The slowest of the 12 texts now takes 2.9 s instead of 7.9 s.
In the three setups with real processes, no later user of 12 texts waited more than 2.8 s. Those texts were random, so the simulator is the evidence that the case occurred.

**What failed.** Both boxes then finished together, and each advertised the text. The second now waits 15 s for the first one's advertisement.

**Test.** `text_is_verified_during_its_first_use_also_on_its_own_verifier`.
