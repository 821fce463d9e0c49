# A private folder inside one copy stopped every start on the machine

**Found by** a model that tested a machine's store. Script: `private_folder_in_a_copy_stops_all_starts`.

**How it showed.** Root left a `__pycache__` with mode 700 in one copy of an agent that is not root. After that copy was chosen for eviction, or after a restart, every start failed with `disk_error` and the machine listed no copies.

**Cause.** The survey passed over errors only outside the agent's own folders, so one such folder made the whole store count as broken.

**Fix.** The survey also passes over a refused permission in a folder inside a copy. That copy is then treated like any other that has a stray entry or cannot be deleted. Other errors, and a copy whose own folder cannot be listed, still fail the survey.

**Test.** `test_a_private_folder_inside_a_copy_fails_no_survey` in `tests/contract/agent/test_what_servers_leave.py`.

**Cost.** What the private folder holds is not counted towards the cap.
