# A founder replaced the count of keys before it had checked its copy

**Found by** a run of the catalog's tests on a busy machine, in which `test_a_record_does_not_vanish_behind_a_later_one` failed.

**How it showed.** One flipped bit had turned a key on the freshest disk into that of another record. That replica founded a cluster, and the record was gone from all three.

**Cause.** A member's upkeep ran from its start. If a founder's check took longer than the history is kept, the upkeep first counted the damaged copy's keys and compacted, so the check compared the copy with itself. That takes 1 s in the test, and by default 120 s, or 10 s in a catalog that is over half full. The failed run's files were not kept, so this cause was inferred, and then shown by delaying the check.

**Fix.** A member takes no census and does not compact while it founds, or while its resumed or received copy is not yet trusted.

A founder whose copy had reached etcd's own quota also compacted before its check, which then skipped the count. It now compares the counts first. A leader that etcd refuses all writes can take no census, so there is none to compare until it takes writes again.

**Test.** `test_a_founder_takes_no_census_before_its_copy_is_checked` in `tests/contract/catalog/test_rotten_keys.py`, and the test after it, in which the full quota is only pretended.

**Cost.** The first compaction waits for the check.

**Scripts.** None; the test shows it.
