# W532: A file without a chat template silently got ChatML

**Found by** an independent test, `reports/missing_chat_template`. Granite's vocabulary lacks ChatML's tokens, so its answers repeated `<|im_end|>` as text up to the token limit. With an empty template, the box started and refused every chat.

**Cause.** The fallback never checked the vocabulary, and the probe at the start did not look for omitted messages.

**Fix.** The start fails and names `tokenizer.chat_template`, unless both of ChatML's tokens are special tokens. The probe now goes through the rendering that detects omissions.
Refusing only chats would have kept raw completions, but such a box could use no template, and would look healthy.

**Cost.** A base model without a template needs one added, also for raw prompts.

**Tests.** `missing_chat_template_is_refused_unless_the_vocabulary_is_chatml`, `chat_template_that_omits_every_message_is_refused`.
