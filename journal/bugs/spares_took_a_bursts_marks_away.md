# A burst's spare receivers took its marks away

**Found by** a trace of every agent in the standard burst, which took 1.4 to 1.6 floors.

**How it showed.** Three quarters of the machines stood still for 10 s in mid-fetch, with their head starts spent.

**Cause.** Placement keeps starts off the machines with much in custody, so those were just the ones left for spare receivers. Each spare ended a dozen custodies, and so took those versions' marks
from the whole site. Machines that had waited for one look then needed thirteen. The origin examined each file anew for each of the 3,700, and went on with looks whose callers had timed out and asked again.
Custody meanwhile went to machines that were about to evict those very copies.

**Fix.** A spare goes only where its room is ready, unless a start is seen to lag. A start takes marked copies before those that need a look. Looks that wait together share their work, and one that was given up is dropped.
Custody passes over machines that are making room.

**Test.** `test_a_machine_that_must_give_up_a_custody_is_a_spare_only_for_a_start_that_lags`, `test_a_start_takes_a_marked_copy_before_an_older_one_that_needs_a_look` and
`test_custody_does_not_go_to_a_machine_that_is_making_room` under `tests/unit/policy/`, and the last test in `tests/contract/origin/test_hashing.py`.
