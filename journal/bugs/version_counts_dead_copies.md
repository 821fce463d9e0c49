# A version showed copies that were all on dead machines

**Found by** a model that checked the record of clients' calls.

**How it showed.** `versions` showed 2 copies while `copies` listed none.

**Cause.** The count included the inventories of dead machines.

**Fix.** The API and the console count with `CatalogState.count_copies`, which leaves them out.

**Test.** `test_dead_machines_have_no_copies` in `tests/unit/policy/scheduler/test_bounds.py`, and `tests/system/api/test_dead_copies.py`, which fails with the old count.

**Cost.** None.

**Scripts.** `version_counts_dead_copies`
