# H202: An edit could exceed the contexts of another zone's boxes unnoticed

**Cause.** Context sizes are member records, which stay in their zone.

**Fix.** The previews of `template` and `client publish` ask a gateway of each other zone for its sizes, grouped, with up to ten labels each. A silent zone causes a warning, and delays the command by about 12 s.

**Test.** `previews_count_the_contexts_of_every_zone`.
