# A trial lasted only as long as a machine's shortest-lived server

**Found by** a model that tested the fix of `two_machines_kill_ready_servers.md`, which caused it.

**How it showed.** Two machines ended servers after 4 s and then after 14 s. The trial ended after 9 s, in a rollback.

**Cause.** Each machine's shortest life was kept.

**Fix.** Its latest is, as the manual said. That [had a fault of its own](short_life_cuts_a_trial.md).

**Test.** `test_a_machines_latest_server_sets_the_length_of_its_trial` in `tests/policy/scheduler/test_taking_the_blame.py`.

**Cost.** A machine whose next server outlasts its latest by half still passes for sound.

**Scripts.** `trial_is_cut_to_the_shortest_life`.
