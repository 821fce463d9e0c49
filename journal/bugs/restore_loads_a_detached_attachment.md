# A restore loaded an attachment that had been detached

**Found by** an independent test of an operator's tools, by a model.

**How it showed.** An adapter that was detached after the backup was loaded again on every replica, although it may have been detached for being bad.

**Cause.** Servers can show what was attached since a backup, but nothing recorded what was taken away.

**Fix.** A detach is a lasting fact, which names the revision that it ended. The restore drops that attachment, and no late machine's copy of it counts. One fact for each deployment would have been smaller, but could not have said which attachments to keep where no server runs.

**Test.** `test_one_that_was_detached_since_the_backup_stays_detached` and the test after it, in `tests/simulation/scheduler/test_restored_attachments.py`.

**Cost.** The lasting facts keep the latest 10,000 detaches, and the catalog 1,000 against late machines. A detach does not wait for the origin, so one from the last moment before every controller's disk is lost can still be undone.
