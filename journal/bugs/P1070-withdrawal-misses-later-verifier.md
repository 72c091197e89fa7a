# P1070: A text stayed advertised after `template unshare`

**Found** by an independent test, `catalogs/withdrawal_misses_later_verifier`, in 6 of 6 runs. The text's first three verifiers were busy at its first use.
A box that started 45 s after the withdrawal still got the advertisement, which names the text's only user, and had a copy 19 s later. 0.8.0 passed, and so did the control with idle verifiers.

**Cause.** Since [a busy verifier loses its turn](../signature-deadline.md), a later one signs and advertises such a text. `report_withdrawal` told only the first three.

**Fix.** It also tells every box whose advertisement names this box as the text's only user. Telling all six verifiers would reveal a use to boxes that do not know of it.

**What remains.** By the code, such an advertisement stays if it reaches the user only after the withdrawal. It ends after three days without a use.

**Cost.** A withdrawal decodes all advertisements, and sends one more request in this case.

**Test.** `withdrawal_ends_the_advertisement_of_a_fourth_verifier`.
