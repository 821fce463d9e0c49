# A drain never ended beside holders in memory

**Found by** an independent test of copies and custody, by a model.

**How it showed.** `forget` waited for another machine to get a lost version that it already had in memory.

**Cause.** Only a custodian's word counts, and a holder in memory never became one.

**Fix.** It does if its copy would outlast a reboot.

**Test.** `test_copies_in_memory_come_to_have_three_custodians` in `tests/unit/policy/test_in_memory.py`.

**Cost.** None.

**Scripts.** `drain_never_ends_beside_a_holder_in_memory`
