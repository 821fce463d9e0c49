# A restore into a new cluster locked out every machine

**Found by** a model that tested the operator's tools.

**How it showed.** Enrolling again was refused because the name was taken, and freeing the name stopped the machine's servers.

**Cause.** The backup's enrolments name keys that were certified by the lost authority.

**Fix.** When a new cluster takes over, the founder frees the names. A machine that has no key is neither declared dead nor replaced, and `status` names it. The takeover is a lasting fact (`keys_since`), so restoring an old backup a second time does the same. The new cluster's own revocations are kept.

**Test.** `test_a_new_cluster_takes_over_the_machines_of_a_lost_one_with_their_servers` in `tests/system/catalog/test_restoring.py`.

**Cost.** A machine that never returns must be declared dead by hand. `lasting.json` has a new optional field.

**Tried.** The first fix dropped the machines and their starts, which caused [another bug](new_cluster_calls_running_starts_ended.md).

**Scripts.** `new_cluster_locks_out_machines`
