# A custodian vouched from memory for a release whose base had rotted

**Found by** looking for [the same mistake](custodian_vouches_for_a_rotten_disk_from_memory.md) elsewhere.

**How it showed.** In a unit test, a machine evicted its copy on the word of a custodian that could not have made that release again after a reboot.

**Cause.** A custodian's fresh read covered only the files in memory.

**Fix.** It first reads the base and the deltas from the disk. So such an eviction waits for one more read, unless the origin's hash ends sooner.

**Test.** `test_a_copy_goes_on_a_custodians_word_only_once_that_has_read_the_base_of_its_release` in `tests/unit/policy/test_in_memory.py`.
