# The fault suite's checker excused more than the promises do

**Found by.** A model that read the project's history for weakened tests.

**How it showed.** Ten made-up records of violations were judged clean.

**Cause.** Each excuse had been widened for one failing run, or was never narrowed, so that it outlasted or exceeded its fault.

**Fix.** A loss must follow its silence, and a restart silences for at most 30 s. Damage excuses wrong bytes only within 5 s of
the launch, not counting faults that hold the machine up. `origin_changed` needs recent or standing damage. A queued start's
failure and a placed start's reason need a fault. A last copy's loss needs damage to that version. A killed child excuses only the
servers under it. A filled catalog expires only earlier starts. `no_answer` judges resets. A replica's stop needs a write to its
deployment or a machine's trouble.

**Tried and dropped.** Nothing else was tried.

**Test.** `tests/unit/fault_checks/test_excuses.py`.

**Cost.** The load writes to its deployments every few seconds, so the last rule seldom applies in a real run. On separate
machines a killed child still excuses every server there.

**Scripts.** `checker_probes`.
