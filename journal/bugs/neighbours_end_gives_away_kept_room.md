# A roll gives up its kept room when another server on that machine ends

**Found by** a model that tested the fix of `roll_trades_a_sound_gpu_for_a_broken_machine.md`. It is what remains of that bug, and is still open.

**How it showed.** A lone replica's replacement loaded on a broken machine. Another deployment's server on the freed machine crashed, and that deployment took both GPUs.

**Cause.** A claim closes a whole machine or nothing, so it is dropped once the machine has more room than the roll has freed.

**Fix.** None. It needs claims on a part of a machine, which the planner lacks.

**Tried and dropped.** Claims on machines with spare room [kept everybody from idle GPUs](sound_roll_closes_idle_machines.md), in sound rolls too.

**Test.** `test_the_freed_gpu_is_kept_when_another_server_on_its_machine_ends` in `tests/simulation/scheduler/test_room_on_broken_machines.py`, as an expected failure.

**Scripts.** `neighbours_end_gives_away_kept_room`, which still exits 1.
