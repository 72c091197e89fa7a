# P79: A confirmed name was briefly a 404 in a large mesh

**Found** by a model that read the fix of [P10](P10-queued-template-404.md). In a simulation, 154 of 200 boxes refused a template just after its confirmation.

**Cause.** A request for an unknown template waited only within a minute of another publication.

**Fix.** From 200 boxes on, it always waits. Outside a series, a box catches up with a quorum three times at once and then once a minute, so a client with a wrong name causes little traffic.

**Test.** `request_finds_a_first_name_and_publication_in_a_large_mesh` failed without the fix. With 40 boxes it passed without it, so smaller meshes are unchanged.

**Cost.** In a large mesh, the 404 for a wrong name can take 15 s.
