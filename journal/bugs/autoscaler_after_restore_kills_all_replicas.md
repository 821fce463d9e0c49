# A count that was set just after a restore killed every serving replica, with no drain

**Found by** a model that tested deployments.

**How it showed.** After a backup and a roll, the catalog was restored while a client set the same count ten times a second. Both servers were gone within 0.5 s, the reply said `settled`, and nothing served until the backup's release had loaded.

**Cause.** Any write ended the [wait for reports](restore_starts_the_backups_release.md), since the wait also needed `restored`, and a new release made a record with no mark at all.
And a ready server was adopted as `placed`. The pass in that same step took it for an old replica that was still loading, and such a replica is stopped at once.

**Fix.** Only the leader's first pass clears `unknown_since`. Until then a write stops no replica, and the deployment is not `settled`. A ready server is `running` from the moment that it is adopted, however late that is.

**Not changed.** A write that gives only a count confirms the backup's release, so the deployment rolls back to that release, within its limits.

**Test.** `test_setting_it_does_not_end_the_wait_for_reports` and `test_a_ready_server_that_is_adopted_late_is_not_stopped_as_one_that_loads` in `tests/unit/policy/scheduler/test_restored_deployments.py`.
`test_replicas_of_a_deployment_that_the_backup_lacks_serve_until_it_is_made_again` had passed because of this bug, which killed its third replica. It now requires that this one serves on and then drains.

**Cost.** If a machine is silent at a restore, a new count or release takes effect up to 15 s later.

**Scripts.** `autoscaler_after_restore_kills_all_replicas`, also with `--put` and `--pause`.
