# Beside a warmed copy, a machine evicted by name

**Found by** an independent test of the bytes on the disks, by a model.

**How it showed.** A copy that had just been used five times went before one that was used once, longest ago.

**Cause.** To put warmed copies last, the leader listed all others first, in the inventory's order.

**Fix.** `Wants.warmed` names the warmed copies, and the agent orders the rest by use. An agent of 0.7.0 still gets the list.

**Test.** `test_the_copies_beside_a_warmed_one_go_by_their_last_use` in `tests/unit/policy/test_order_of_eviction.py`.

**Cost.** A new optional field.
