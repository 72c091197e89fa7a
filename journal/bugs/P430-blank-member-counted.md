# P430: `quorum show` counted a member that could not vote

**Found** by an independent test, `quorum/blank_member_counts_as_responding`.

**Cause.** The probe ignored `is_voter`.

**Fix.** `quorum show` and `doctor` ask the tracker which members count, with the new request `ProbeStates`. Through a box of 0.8.0 they count as before. The selection of a set still accepts non-voters, which its transfer turns into voters.

**Cost.** None.

**Tests.** `probe_counts_a_blank_member_only_once_all_members_respond`.
