# `verify` passes a mirror that it could not read

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** with a rotten mirror that had just stopped, it exited with 0 and did not name the mirror.
- **Cause:** it used the upkeep's look, which keeps what it knew of a store whose read fails.
- **Fix:** a mirror that was not read, or that has lost some of the version, is an item of the result. An unread one fails the command.
- **Test:** `test_verify_reads_the_mirror_in_any_site_and_says_if_it_cannot` in `tests/system/origin/test_mirrors.py`.
