# The order of the first starts split a building permanently

**Found by** a model that tested 0.6.0: `operator/first_start_splits_mesh`, `operator/successor_splits_mesh`, `network/split_mesh`.

**How it showed.** Twelve boxes with two join addresses formed two meshes of six. Commands succeeded in either, and no restart merged them.

**Cause.** A box that found itself at a join address started a mesh. Once any box had linked to it, it never tried another join address.

**Fix.** Such a box first tries every other join address. Afterwards, every box keeps identifying each join address until the box there is a listed member, and otherwise exchanges revocations with it, joins it and syncs (`mesh/merge.rs`). That also merges buildings that are split already. A listed box can be replaced at its address, so the mesh as a whole asks again every 15 s.

**Test.** `one_mesh_forms_if_the_second_join_address_starts_first`, `separate_meshes_merge_with_the_changes_of_both`.

**Cost.** A dead join address gets about two requests a second from the whole mesh. The first box confirms changes about 2 s later per silent join address.
