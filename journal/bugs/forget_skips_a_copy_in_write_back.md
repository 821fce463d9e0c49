# `forget` gave up a last copy that was being written back

**Found by** an independent test of copies and custody, by a model.

**How it showed.** A slow disk was still writing the only copy of a lost version, and `forget` succeeded.

**Cause.** The check left out `unsynced`, and the agent reported such a copy only while it was pinned.

**Fix.** `Inventory.held` is what the check uses. The agent reports any write-back that lasts a second, and its report of work covers the first second.

**Test.** `test_a_last_copy_counts_in_any_form_until_an_operator_gives_it_up` in `tests/system/origin/test_departures.py`.

**Cost.** One more commit for a slow write-back.

**Scripts.** `forget_skips_a_copy_in_write_back`
