# S583: a replacement gateway gave later texts to revoked boxes

**Found** by an independent test, `zones/new_gateway_serves_revoked_box`. The leak showed in 4 of 8 replacements with four revoked boxes among eight.

**Cause.** Other zones pushed every text to the blank gateway, and revocations stay in their zone. Revoked boxes could then be the peers that opened its gate.

**Fix.** A box that gets a text from another zone sends no text until a read of a named set has delivered the revocations. See [the design](../withheld-texts.md).

**Cost.** A replacement gateway relays no text without its quorum. A gateway's first text after a start waits for one read, for at most 10 s if it has its own card.

**Test.** `blank_gateway_sends_no_text_to_a_revoked_box`. Its first version had one revoked box, and passed without the fix.
