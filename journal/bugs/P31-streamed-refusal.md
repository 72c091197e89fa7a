# P31: An invalid streamed request got status 200

**Found** by a model, with an invalid schema and a `logit_bias` outside the vocabulary. Only the stream's last event had the error.

**Cause.** The engine made these checks, after the response had begun.

**Fix.** The schema's trial, the check of a final assistant message and that of `logit_bias` precede the response.

**Test.** `malformed_schemas_and_prefixes_get_a_400_even_if_streamed` and `real_model_refuses_an_unknown_token_before_the_stream`.
