# L508: A card of the first boot confirmed a name with one copy

**Found** by an independent test, `log/first_boot_card_confirms_name_alone`.

**Cause.** Without a set, the number of required copies came from the box's own member list.

**Fix.** Without a set, a resident's change needs three copies. A smaller mesh reports that at once, and names the remedy.

**Cost.** In a building of one or two boxes, names exit with 3 until the operator's first change. They are in effect.

**Tests.** `name_with_fewer_than_three_copies_is_confirmed_only_with_a_set`.
