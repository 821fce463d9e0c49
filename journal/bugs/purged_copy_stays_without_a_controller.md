# Without an upgraded controller, a purged version's copy was called the last of a lost one

**Found by** a model that tested the core. Script: `purged_copy_stays_without_a_controller`.

**How it showed.** With the controllers away or of 0.5.0, an agent kept a purged version's copy, and said that the origin had lost it.

**Cause.** The agent took the name's record at the origin, which outlives a purge, and found the files gone.

**Fix.** Only the reason is mended: the agent sees the purge's mark, and says that it needs a controller. It asks again each second, where a loss was remembered for 30 s. The copy stays, so the script still fails. The agent could compare the other names' records at the origin, but an origin that has lost a shared file may have lost that record too, and the copy would then be its last.

**Tried and dropped.** A second look found nothing at the origin that says that a file is needed by nobody. The purge's mark is written before it decides what to delete, and it removes its marks on files along with them.
A list of the deleted files would not do either. A controller of 0.5.0 writes none, and the same bytes may be published again under another name and then be lost. Every way left deletes a copy because a record seems absent.

**Test.** `test_without_a_controller_the_files_of_a_purged_version_are_not_called_lost` in `tests/unit/agent/test_confirming.py`.

**Cost.** Such a copy keeps its room until an upgraded controller answers.
