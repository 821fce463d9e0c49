# A team was shown the id of another's start, and the name of another's base

**Found by.** A model that read the admitted faults.

**How it showed.** A reason named the start that held the GPUs, and a version named its base.

**Cause.** The pass over a team's replies knew only versions and deployments, and only in sentences.

**Fix.** It also hides the ids of others' starts, and a base that the team may not use. An id that the caller gave stays, or its refusal
would show that the start exists.

**Test.** `tests/unit/controller/api/test_viewer.py`.

**Cost.** None.
