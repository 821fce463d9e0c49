# `verify` did not read the disk's copy of a kept version in memory

**Found by** an independent test of the bytes on the disks, by a model.

**How it showed.** A byte rotted in the only file that would outlast a reboot, and `verify` called the copy sound.

**Cause.** It left out backings and deltas.

**Fix.** It also reads whatever a copy in memory would be made again from. The scrub does likewise.

**Test.** `test_verify_reads_what_a_reboot_would_leave_of_a_release` in `tests/unit/policy/test_in_memory.py`.

**Cost.** `verify` of a version in memory reads its base too.
