# A restore into a new cluster locked out every machine

**Found by** a model that tested the operator's tools.

**How it showed.** Enrolling again was refused because the name was taken, and freeing the name stopped the machine's servers.

**Cause.** The backup's enrolments name keys that were certified by the lost authority.

**Fix.** When a new cluster takes over, the founder frees the names and drops the machines and their live starts, keeping cordons and orders to stop. Servers are adopted as their machines enrol. Keeping the machines' records would have declared each dead that was not enrolled within `dead_after_s`. The takeover is a lasting fact (`keys_since`), so restoring an old backup a second time does the same. The new cluster's own revocations are kept.

**Test.** `test_a_new_cluster_takes_over_the_machines_of_a_lost_one_with_their_servers` in `tests/catalog/test_restoring.py`.

**Cost.** Until its machine enrols, a start is not listed. One whose server has gone meanwhile leaves no record. `lasting.json` has a new optional field.

**Scripts.** `new_cluster_locks_out_machines`
