# A guest trusted folders from before its join, or before it grew

**Found by** models that tested restores.

**How it showed.** It accepted named tokens that it had revoked since, even after a restore. Its first controller opened alone on a folder from before 0.8.0 had added others.

**Cause.** A guest has no origin to ask. Such folders look like those of a guest that never joined, or never grew.

**Fix.** A guest that knows no fleet accepts no named token, and its open catalog does not spare a restore the wait for a trusted site. A sole guest opens a folder of 0.8.0 only on an operator's word. Later folders need none, since it can no longer grow.

**Test.** `nor_does_one_on_folders_from_before_its_join_even_after_a_restore` in `tests/support/simulation/restore_stories.py`, and `test_a_guest_that_0_8_0_grew_does_not_open_alone_on_a_folder_from_before`.

**Cost.** One setting in the upgrade of a guest of one controller. That word was at first `accept-loss`, which [lost writes](guest_upgrade_loses_queued_starts.md).

**A limit.** Folders from after the join look like a power cut, after which a site that is cut off must go on.
