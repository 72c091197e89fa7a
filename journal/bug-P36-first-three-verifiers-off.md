# A text was not shared while its first three verifiers were off

A model found this with the case `core/no_fetch_with_verifiers_off`.

**Cause.** Six verifiers qualify, but each attempt asked the same three.

**Fix.** Only a verifier that responds counts towards the three. A text whose six verifiers are all off stays unshared, because an origin must not choose others.

**Test.** `marked_text_is_served_while_five_of_its_verifiers_are_off`. **Cost.** An isolated box sends six requests per attempt instead of three.

The case passed two of three runs. In the third, 2 of 30 texts were computed, against 5 of 30 before the fix. With half of 16 boxes off, about 1 % of the texts have no running verifier;
we did not check that this was the cause.
