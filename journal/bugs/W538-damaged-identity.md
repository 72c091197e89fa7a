# W538: A box with a damaged identity omitted a template without a flag

**Found** by an independent test, `disks/damaged_identity_omits_template`.

**Cause.** A request for the base model returned before the check of the mesh's files, so the box looked as if it had never been enrolled.

**Fix.** It answers with `is_template_current: false`.

**Cost.** None.

**Tests.** `box_without_its_identity_or_records_flags_answers_of_the_base_model`.
