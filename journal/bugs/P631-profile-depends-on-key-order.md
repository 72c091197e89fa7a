# P631: Recordings with reordered JSON keys give a profile that never matches

**Open.** An independent test found it, and `tests/reproductions/reports/profile_depends_on_key_order.py` shows it. Line numbers are those of the tested commit.

**Kind:** other promise (minor). The cost is time: a household's first command takes minutes again.

**Promise:** `client publish` accepts "the JSON body of a chat request", and predicts the households' waits. docs/clients.md requires an exact match, but the order of an object's keys is not part of a JSON value, and no message mentions it.

**Steps:** Save two recordings with sorted keys, as `jq -S` and `python3 -m json.tool --sort-keys` do. Publish them. Send the client's request with its own key order.

**Expected:** The response has `client_profile: "voice"`, as with the unformatted files, or the command names the key order.

**Got:** The command exits with 0, prints all three tools as public, and predicts that a household computes only 70 of 121 tokens. No request matches the profile.
If only one of two recordings is reordered, the command fails with "no two homes sent the same tool". With two Home Assistant recordings it succeeds, and prepares 214 tokens instead of 9,559.

**Repeated:** 3 of 3, and 1 of 1 for each other input.

**Cause:** `format_canonical_tool` (crates/kvmesh-clients/src/profile.rs:158-162) sorts `enum` and `required`, and serializes objects in their insertion order.

**Same mistake:** The same function compares tools in crates/kvmesh-clients/src/open_enums.rs:24 and :73. So a client whose serializer varies the key order, as Swift's does, cannot match a profile either; that was not run.

**Remedy:** Sort the keys in the canonical form. A matched tool is already rendered in the profile's form.
