# P425: Requests that waited for a template made an idle box refuse short prompts

**Found by** an independent test, `quorum/template_waits_refuse_short_prompt`.

**Cause.** Every request needed one of 16 preparation permits, and held it during a wait of up to 60 s.

**Fix.** Each kind of wait has `http.queue_capacity` permits of its own, which a request takes only when it waits: for the mesh, for a schema's trial, and for a lookup of a model's name.
The total of all requests grew to match, and large or long ones leave a part of it to short ones. The limit on their bytes is unchanged.

**Tests.** That case, `requests_that_wait_for_the_quorum_exclude_no_other_prompt`, and `requests_that_wait_for_the_quorum_have_a_limit_of_their_own`.
