# W13: Chat templates silently omitted messages and calls

**Found by** a model, with the cases `box/system_message_dropped`, `box/lone_system_message_dropped` and `box/tool_calls_dropped`.

**Cause.** What a template supports was inferred from one chat of a system and a user message.

**Fix.** Each chat is also rendered with numbered markers in every message, call and tool. If one is missing, calls and results become text, system messages are joined, or they become user messages.
The first form that keeps all markers is used, and without one the request gets a 400 that names the message. A chat that was complete before keeps its tokens.

**Rejected.** More probes at load time would cover only the shapes that someone thought of. Searching for the texts themselves fails where a template trims or quotes them.

**Tests.** `every_system_message_reaches_the_model`, `calls_and_results_become_text_if_the_template_only_lists_tools` and `chat_is_refused_if_the_template_omits_a_message_in_every_form`.

**Cost.** A chat is rendered twice, and at most seven times.
