# W534: A chat without tools got a tool section

**Found by** an independent test, `models/undefined_tools_variable`. OLMo 3's templates test `tools is not none`, which is true for an undefined variable.

**Cause.** Transformers passes `None` for absent `tools` and `documents`. kvmesh left them undefined, as llama.cpp does.

**Fix.** At the start, each variable becomes `none` if that shortens the rendered probes. Always passing `none` would give a section to templates that test `is defined`, and would change the fingerprint of models that are not affected.
The correction is part of the fingerprint, because boxes that share state must render equal tokens.

**Test.** `chat_without_tools_or_documents_gets_no_section_for_them`.
