# A colluding origin and verifier change answers

A model showed this with `bench/audit_features.py collusion`, in which five of six boxes sign the same wrong state. **It is not fixed.**
`colluding_origin_and_verifier_change_no_answer` shows it with two of ten, and is expected to fail.

## Why no rule about signatures prevents it

Take any rule that accepts fetched state with the signatures of some set of other boxes. If that set colludes, it can sign wrong state, and the victim receives the same messages
as in an honest run, except for the state's bytes and their digests. So it can tell the two runs apart only by computing from the tokens.

A sample does not suffice. A token's state depends on all earlier tokens, so colluders can change one token's state and compute the rest honestly from it. Every other token then passes a recomputation from its
fetched prefix, and the answer still changes: one inherited token did that in `trust.md`. A box that recomputes a share *p* of the tokens thus misses this with probability 1 - *p*.
Certainty needs all of them, which is the prefill that fetching was to save. What remains is a cryptographic proof of llama.cpp's floating-point computation, which we did not attempt.

## Attempt: a third signature

More signatures raise the number of colluders that it takes. We built a prototype that requires a third confirmed signer in meshes of four or more, and starts two verifiers at a template's first use.
On the node's 146 simulated tests, the tests that need two colluders to succeed found that they had no effect. But 35 tests failed, and many of those were honest use:

- A new marked text was not fetchable 3 s after its first use (28.4 s instead of about 5), nor a published one after one computation.
- A text with one running verifier was not shared at all, and sharing did not recover within a minute of a restart of the origin or an activation.
- Some failures only reflect the tests' setup, in which the second verifier was meant to fetch.

Some of that could be repaired. But each new template needs half as much computation again before its first fetch, an advertisement that 0.6.0 accepts has at most two signatures, and holders on 0.6.0 stop collecting at two.
And the audit's scenario would still change answers, as would any three members. We did not keep it. It is the next step if two colluders are the threat that matters.

## What limits the damage

Only boxes of closed invitations sign, one in eight fetches is audited, and a revoked or caught signer's state leaves even running prompts (W24).
