# The console signed a team out, and showed it busy machines as idle

**Found by** a model that used the console in a browser.

**How it showed.** A link to another team's version signed out every valid token. Machines and shared versions that other teams used looked unused, and a version that does not exist had "0 machines".

**Cause.** The page took each 403 for a bad token, and the snapshot left out others' starts without a trace.

**Fix.** A version that the token may not see, or that does not exist, is "No such version". Machines and versions say that others use them, with no names. A search for another team's starts was reported to find the team's own, but did not do so when it was tried.

**Test.** `test_a_team_sees_that_others_use_a_machine_or_a_shared_version_but_nothing_of_theirs` in `tests/system/console/test_teams.py`.

**Cost.** None.
