# One full machine ended the search for a standby

**Found by** an independent test of replicas, by a model.

**How it showed.** A machine had 64 standbys with no GPU, and another deployment got none on an idle fleet.

**Cause.** The limit was checked after a machine had been chosen.

**Fix.** Full machines are left out beforehand. The limit binds only standbys with no GPU, so those cannot keep the others out.

**Test.** `tests/unit/policy/scheduler/test_standbys.py`.
