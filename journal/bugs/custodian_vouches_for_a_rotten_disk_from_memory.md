# A custodian vouched from memory for a copy that was rotten on its disk

**Found by** an independent test of starts from memory, by a model, before their release.

**How it showed.** A server ran from memory, and its copy on the disk and the origin's had rotted. Another machine evicted the last good copy on that custodian's word, and the version was lost when the server stopped.

**Cause.** Custody's reads and looks went to the listed copy, which was the one in memory, and not to its backing.

**Fix.** They go to the backing wherever there is one. Rot in it is then repaired from memory.

**Test.** `test_a_custodian_vouches_for_its_disk_and_not_for_its_memory` in `tests/unit/policy/test_memory_first.py`.

**Scripts.** `custodian_vouches_for_a_rotten_disk_from_memory`
