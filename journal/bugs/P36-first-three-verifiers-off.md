# A text was not shared while its first three verifiers were off

A model found this with the case `core/no_fetch_with_verifiers_off`.

**Cause.** Six verifiers qualify, but each attempt asked the same three.

**Fix.** Only a verifier that responds counts towards the three. A text whose six verifiers are all off stays unshared, because an origin must not choose others.

**Test.** `marked_text_is_served_while_five_of_its_verifiers_are_off`. **Cost.** An isolated box sends six requests per attempt instead of three.

The case first passed two of three runs. In the third, 2 of 30 texts were computed, against 5 of 30 before the fix. After the fixes of P1 and P4, it passed eight of eight, with 2 of 240 texts computed.

With 9 of its 16 boxes off, a text has no running verifier with probability C(9, 6) / C(16, 6), or 1.05 %. So 4 % of runs have two such texts, and fail whatever the holders do.
`with_half_of_the_boxes_off_exactly_the_texts_with_a_running_verifier_are_advertised` checks one text for each rank of the first running verifier, and one without any.
