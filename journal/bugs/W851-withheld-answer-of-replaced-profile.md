# W851: An answer computed during a template wait could use a replaced client profile

**Found** by an independent reading of the code. It was not reproduced in a mesh.

**Cause.** `has_same_prompt` compared a profile's name and version, which concurrent edits can share.

**Fix.** It compares the identity of the loaded profiles, which every change of a profile's text renews. Their values would compare as equal with another order of keys, which is rendered.

**Cost.** A request that matches a profile runs again if any profile changes during its wait.

**Test.** `profiles_of_the_same_name_and_version_give_different_prompts`.
