# One flipped bit in etcd's count of applied entries split the catalog

**Found by** a model that tested the core, by flipping bits in etcd's own parts of its file.

**How it showed.** After a restart of all, a resumed member whose `consistent_index` was too high voted, but skipped entries. It gave 404 for acknowledged deployments. Once the log had passed the number it took the lead on its own copy, and there were two leaders. With `finishedCompactRev` too high, its revision jumped.

**Cause.** The resumed members compared only their keys and values, once, and hashes of different revisions counted as no evidence.

**Fix.** Three checks, for founders too where they apply.

1. Before a disk is reopened, a number beyond the log's end is lowered to it, so nothing that is still to come is skipped.
2. Every commit replaces the fence. So a member whose fence is one that a commit in its log was to replace has skipped that commit, and counts as damaged.
3. Resumed members compare at the highest revision that any has hashed. One that the whole log does not bring there ends the resumption.

**Test.** `tests/contract/catalog/test_rotten_bookkeeping.py`. The case of a founder whose number is far beyond its log passed before too.

**Cost.** A reopening reads the end of the log once more, and makes one more empty write. Weightline now parses a few pages of etcd's file.

**Considered.** Calling any number beyond the log damage. etcd 3.4 can apply an entry before its log is synced, so a sound disk can have one after a power loss, and a lone controller would then lose its catalog.

**Not covered.** The second check was at first left out while etcd's quota was full or a staged commit was open; see [the later fix](skipped_commit_hides_behind_an_alarm.md). `finishedCompactRev` can still rot on a running leader's disk in the 10 s before it is written again, and reach a learner then. That was not tried.

**Scripts.** `rotten_applied_index_splits_the_catalog`
