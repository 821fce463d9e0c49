# A bad cache outlived its rollback

**Found by** a model that tried failures from public reports. Script: `bad_cache_outlives_rollback`.

**How it showed.** After a roll to a bad `--with cache=`, the good release could not start on the machines that it had tried.

**Cause.** Both releases shared one folder, and nothing took files back.

**Fix.** The folder's name includes the version that fills it. A folder whose server ended before it was ready is deleted once it is idle, since it may hold a torn entry.

**Test.** `test_a_bad_cache_reaches_no_other_release_and_a_torn_one_no_later_start` in `tests/contract/agent/test_what_servers_leave.py`.

**Cost.** A start without `--with cache=` no longer gains from an earlier one with it, and a failed start costs its cache.
