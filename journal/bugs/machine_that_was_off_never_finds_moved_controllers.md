# A machine that was off while every controller moved never found them

**Found by** a model that followed the manual as the units' user.

**How it showed.** It tried only the old hosts, also when it was started with `--join` and a new one.

**Cause.** `--join` counted only for enrolment.

**Fix.** An enrolled agent also dials each controller in `--join` that its configuration lacks, and learns the rest from it.

**Test.** `test_a_machine_that_was_off_finds_the_controllers_that_it_is_told_to_join` in `tests/system/install/test_missed_changes.py`.

**Cost.** A `--join` that names a dead host can delay an agent's first connection by half a second.

**Considered.** Renewing at that address before the start. A stale `--join` would then hold up every start for 15 s.

**Scripts.** `machine_that_was_off_never_finds_moved_controllers`
