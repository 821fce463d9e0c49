# Replacing a hidden file killed running servers

**Found by** a model that tried to break the fixes of confinement. Script: `rotating_a_secret_kills_its_servers`.

**How it showed.** A hidden file that was itself a mount, or lay in `/dev/shm`, was replaced, and every server was killed. Deleting and making a hidden folder quickly did the same. The fix of [hidden_file_shows_once_replaced](hidden_file_shows_once_replaced.md) caused it, and no release had it.

**Cause.** Nothing can be mounted on a mount of a deleted file. That was taken for a race and tried without end, and any error killed the server.

**Fix.** Such a mount is taken away, or where it is locked, its folder is replaced by one without it. Later covers are read-only from the start, and the keeper gives up only after 10 s of failures.

**Test.** `tests/agent/test_hiding.py`: `test_a_secret_that_is_a_mount_of_a_replaced_file_is_hidden` and `test_a_server_outlives_any_change_to_what_is_hidden_from_it`.

**Cost.** Where the mount is locked, the server no longer shares later entries of that folder with the machine.
