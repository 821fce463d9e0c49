# A sound roll closed machines with idle GPUs to everybody else

**Found by** a model that tested the fix of `roll_trades_a_sound_gpu_for_a_broken_machine.md`, which caused it.

**How it showed.** With 10 of 16 GPUs idle, every start was refused while the old replicas drained. A change of leader did the same for 3 s, even with `max_unavailable` 0.

**Cause.** The roll claimed every machine with a draining replica once a new one was loading on each, and a claim closes its whole machine. A new leader also takes every replica for unproven.

**Fix.** No machine is claimed for the good release if it has more room for that release than the roll has freed. A roll that may not dip makes no such claim.

**Test.** `test_a_sound_roll_closes_no_machine_with_idle_gpus` in `tests/simulation/scheduler/test_room_on_broken_machines.py`.

**Cost.** Idle GPUs that are too few for a replica of the good release can still be closed for one drain and one load.

**Scripts.** `sound_roll_closes_idle_machines`.
