# W61: Colluders' prefix of another template outlasted the recomputation

**Found by** a model, which tested the limit that [W60](W60-audit-without-blocks.md)'s fix had left.

**How it showed.** Two colluders signed a template, and their victim fetched its first four blocks for a text with another end. It restarted before the audit and lost these blocks, but kept the private ones that rested on them.
After it had computed its whole template, its answers were still wrong.

**Cause.** A box stores only a certificate that covers exactly its template, so nothing was left to compare.

**Fix.** The template's file keeps the key, the digest and the signers of each fetched block until the box has compared them with its own computation. The file is saved before the shared blocks are.

**Test.** `recomputation_exposes_colluders_of_another_template_with_the_same_prefix` had a wrong answer before.

**Two gaps in that fix**, which a model found by reading it. The digests were recorded after the prefill, but a long prompt saves blocks earlier; they are now recorded when a header is accepted.
And a withdrawal erased them, so a text that was marked again had wrong answers; its file now keeps them.
`fetch_of_a_prompt_that_saved_blocks_during_its_prefill_is_audited_after_a_crash` and `recomputation_exposes_colluders_of_a_text_that_was_withdrawn_before_its_audit` failed before.

**Cost.** One more small write per fetch, with about 130 bytes per block, in a trailing field that is omitted after the audit. After a downgrade, an earlier release discards a template's file that still has it.

**A lead without a bug.** An audit replaces no block while the write budget is spent. That block is either equal to the computed one, or rests on a signer that the comparison blocks.
