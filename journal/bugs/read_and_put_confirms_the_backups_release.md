# A client that read a deployment and sent it back confirmed the backup's release

**Found by** reading the code, by a model.

**How it showed.** In the first seconds after a restore, an autoscaler that uses `GET` and `PUT` rolled today's replicas back.

**Cause.** The read gave the backup's release, and a `PUT` names every field.

**Fix.** Until the machines have reported, a read gets 503 if the lasting facts show that the release has changed, or are still awaited. A `PUT` that repeats the release under its `etag` names only the count and limits. One with no `etag` must go on confirming, since it is how a declarative program sets a release.

**Test.** `a_release_that_is_known_to_be_outdated_is_not_read` in `tests/support/simulation/restore_stories.py`, and `test_sending_back_what_was_read_does_not_confirm_the_backups_release` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** Reads and lists of such deployments wait for up to 15 s after a restore.
