# H565: `--when-ready` failed after seven minutes for a text of under 16 tokens

**Found by** two independent tests, `usage/when_ready_short_text` and `scheduling/short_template_never_ready`.

**Cause.** A box's status listed the texts of its block index, and a text without a whole slice has no block. The command took its absence for a missing text.

**Fix.** The status also lists such a text, with 0 tokens, so it counts as computed. The same holds for every text on a model that reuses no state.

**Not changed.** A client profile on such a template is not prepared in advance.

**Tests.** Those cases, and `text_without_a_whole_slice_is_reported_as_saved`.
