# S840: a restarted gateway sent texts to other zones before its quorum read

**Found** by reading the code, and shown in the simulator. Its directory could list a gateway that was revoked since.

**Cause.** The server ignored the result of its currency check, and the search for a route pushed texts without one.

**Fix.** A gateway of a linked zone sends a text to another zone only while it is current. Entries without a text, and commands, still pass.

**Cost.** A gateway without its quorum passes no text on. A command confirms its own text in each zone, so it does not depend on that.

**Test.** `restarted_gateway_sends_no_text_to_other_zones_before_its_read`.
