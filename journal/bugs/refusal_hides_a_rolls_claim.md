# A refusal said that no GPU was free, while a roll kept one

**Found by** a model that checked a record of clients' requests, and by another that reviewed its checker.

**How it showed.** A start got `no_capacity`, although a ready machine showed a free GPU.

**Cause.** A machine that a roll has claimed is simply left out of the search.

**Fix.** The refusal of a start also names a machine that a roll keeps. It does not work out whether the start would have fitted there.

**Test.** `test_a_refusal_names_the_machine_that_a_roll_keeps` in `tests/simulation/scheduler/test_room_on_broken_machines.py`.

**Cost.** None.

**Scripts.** None. The case was not run again on a real cluster.
