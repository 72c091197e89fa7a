# X262: The checker expected a publication to end a staging that it could not see

**Symptom.** `kvmesh-lab fuzz --estate --seeds 62686..62687` reported three confirmed changes as missing.

**Cause.** Every entry and text was present. Both gateways of one zone were paused. The other zone staged a text, and the cut-off zone then published one with a lower version; neither edit was confirmed.
A staging with a higher version counts as the later edit (`ends_staging`), so the zones merged to the published text and the staged one. The checker applied edits in the order of their signing, and expected no staged text.

**Fix.** The checker also accepts the staged text of an earlier staging that was unconfirmed, absent from the signer's snapshot, and of a higher version. The text in effect, the entries and their texts are checked as before.

**Wrong guess.** I first suspected the read errors that the case injects at its end. It failed without them too.

**Test.** The case `publication-misses-a-staging-of-another-zone`.
