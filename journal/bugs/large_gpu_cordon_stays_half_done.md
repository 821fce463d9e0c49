# `cordon --gpu` on over 100 machines stayed half done

**Found by** an independent test of the catalog, by a model.

**How it showed.** A machine after the hundredth lacked that GPU. The first 100 were cordoned, and every try under that key got a 503. `uncordon --gpu` did the same.

**Cause.** A large call goes to the leader in slices, and the check before the first looked only at the machines' names.

**Fix.** That check now includes the leader's own check of the GPUs, so the call gets a 400 and changes nothing.

**Test.** `test_a_large_cordon_of_a_gpu_that_its_last_machine_lacks_is_not_left_half_done` in `tests/unit/controller/test_large_fleets.py`.
