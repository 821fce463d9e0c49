# A wait returned before its release was the one to go back to

**Found by** a model that tested deployments, as a lead.

**How it showed.** A lone replica was rolled from `c:1` to `c:2` with `--max-unavailable 1 --wait`, and then at once to a bad `c:3`. It was rolled back to `c:1`.

**Cause.** `settled` counted replicas that serve. The scheduler records a release as the last good one only when they have run for 3 s.

**Fix.** After a roll, `settled` also needs that record. The same commit stops the old replicas on silent machines.

**Test.** `test_a_rollback_goes_to_the_release_that_a_wait_has_just_returned_for` in `tests/system/client/test_deployment_calls.py`.

**Cost.** Such a wait takes up to 3 s longer.

**Scripts.** None.

**A related lead, and no bug.** `scale --replicas 1 --wait` exits 0 while a surplus replica is on a silent machine, as in 0.5.0. With a paused machine, that replica was no endpoint, and was gone
as soon as the machine resumed. Waiting would hold every deployment on that machine for five minutes, until it is declared dead, and still not show that the server has ended.
The command now says how many it did not wait for, which `test_a_wait_names_the_surplus_on_a_silent_machine_which_is_stopped_on_its_return` shows.
