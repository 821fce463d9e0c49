# A standby's attachment had a start refused

**Found by** a model that read standbys against attachments, and then tried them on a machine with a small disk.

**How it showed.** A machine ran only a standby, which had an adapter. A start that fitted the empty disk was refused with `no_disk_space`.

**Cause.** The planner counted a standby's own copies as free, but not those of its attachments or of a reload.

**Fix.** It counts those as free too. An activation needs room for them again, so it cannot take back what a start was booked for.

**Tests.** `test_the_disk_room_of_their_attachments_goes_to_a_start_and_stays_its_own` in `tests/unit/policy/scheduler/test_standbys.py`. The larger size fails without the fix, and the smaller without its second half.
