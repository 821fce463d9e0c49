# Intel's GPUs escaped a quota

**Found by** an independent test of the fixes for Pods, by a model.

**How it showed.** A team with a quota of 0 ran a Pod on four `gpu.intel.com/xe`.

**Cause.** Only resources that end in `/gpu` counted as whole GPUs.

**Fix.** Intel's two names count too, also for steering, and the manual says which names do.

**Test.** `test_intels_gpus_count_but_their_memory_and_time_do_not` in `tests/unit/kubernetes/test_quantities.py`.

**Cost.** None. A resource that an operator has renamed, and accelerators that are not GPUs, are still not counted.
