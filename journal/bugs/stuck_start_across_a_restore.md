# The checker took a restored start for a stuck one

**Found by** the model that fixed the operator's tools, in `python -m tests.support.faults run --seed 1 --seconds 240 --disasters`.

**How it showed.** Seven `stuck_start` violations. In the three that were printed, the start was seen before the backup, and next about a second after the restored catalog opened.

**Cause.** The check, not the system. It joined the sightings on both sides of a restore into one stretch, although the starts had left the list in between. The restore had waited 14 s for a paused origin while the old generation served, so no outage covered the gap.

**Fix.** A stretch ends where writes are lost, and each side is judged with the same limits. The same record then has no violation.

**Test.** `test_a_start_is_stuck_only_within_one_generation` in `tests/unit/fault_checks/test_checks.py`.
