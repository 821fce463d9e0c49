# A damaged revision number kept the catalog closed

**Found by** a model that tried to break the new checks of the catalog's copies, which caused it.

**How it showed.** A bit flipped in the revision of a recent record, on the freshest disk. After a restart of all, that replica founded and got nowhere, with no notice.

**Cause.** The check of the history met a gap in the revisions, took it for an etcd that did not answer yet, and tried again for ever.

**Fix.** The same gap twice in a row is damage, so the replica is passed over. A check that cannot be finished for any other reason is named by `status` after 10 s.

**Test.** `test_a_founder_with_a_damaged_revision_is_passed_over` and `test_a_check_that_cannot_be_finished_is_named` in `tests/contract/catalog/test_bad_disks.py`.

**Cost.** None.

**Scripts.** `rotten_revision_keeps_catalog_closed`
