# A trusted adapter stayed on trial for good

**Found by** the simulation of attachments, on seed 0, once other changes had shifted its schedule.

**How it showed.** A bad adapter ended a server while a sound one's hook was running. The sound one was then tried alone, served, and never finished its trial. It kept its reason, and no other suspect was tried on that replica again.

**Cause.** A hook that fails beside a suspect makes its attachment one too, but left it trusted. Only the trials of attachments that are not trusted are timed.

**Fix.** It loses its trust as it becomes a suspect, and wins it back by the usual trial. One that 0.8.0 has left both trusted and suspected gets that trial too.

**Test.** `test_a_trusted_one_whose_hook_fails_beside_a_suspect_is_cleared_by_its_trial` in `tests/unit/policy/scheduler/test_bad_adapters.py`.

**Cost.** None.
