# W402: Two blank boxes of three denied a confirmed template

**Found** by `kvmesh-lab fuzz --clients --seeds 66033..66034`. Two of three boxes had blank disks, and the third was cut off. A confirmed template got a 404 and a 503.

**Cause.** That of [W350](W350-blank-join-address.md): the blank boxes knew no set, and took themselves for a quorum.

**Fix.** The same. Both requests now get a 503, so no answer is wrong. No box that they reach has the text, so none can be served, and the checker still reports the two prompts as unanswered.

**Test.** `blank_box_with_blank_join_addresses_is_current_only_with_the_confirmed_template`.
