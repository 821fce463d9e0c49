# After a restore, a purge took a version that was serving

**Found by.** An independent test of the record of calls under faults, by a model.

**How it showed.** `retire` and `purge` succeeded before the replica's machine had reported.

**Cause.** The backup showed no use of the version.

**Fix.** That of [purge_after_a_restore_deletes_a_serving_version](purge_after_a_restore_deletes_a_serving_version.md), which another test found at the same time. `retire` can still succeed.

**Test.** That entry's.

**Cost.** None that is known.
