# The console drew a machine with failing servers as idle

**Found by.** A model that used the console in Chromium.

**How it showed.** Two servers failed their health check. The square was idle, and the card said "0 servers" above two running
rows.

**Cause.** The map and the card used only the count of serving starts.

**Fix.** The square is red, the card counts all running servers and says how many do not answer, and each row has its reason.

**Test.** `tests/system/console/test_truthfulness.py`, in Chromium: `test_a_machine_whose_servers_fail_is_marked`.

**Cost.** None.

**Scripts.** `console-1`, which has no script.
