# A group whose parts fit was refused with `model_too_large`

**Found by** an independent test of the scheduler, by a model.

**How it showed.** Parts of 60 MB and 5 MB met disks of 200 MB and 40 MB.

**Cause.** Every rank was held to the machines that fit the largest part.

**Fix.** Each rank has its own machines. A refusal needs a part for which, with all that are as large, there are too few.

**Test.** `tests/unit/policy/scheduler/test_finding_room.py`.

**Cost.** None. A waiting group still reserves only machines that fit its largest part.
