# A rollback to a release that 0.8.0 had left fixed its counts of GPUs and machines

**Found by** a model that read the change against stored data.

**How it showed.** Under 0.8.0, a deployment went from its version's defaults to `--gpus 2 --machines 3`. After the upgrade it was rolled back and given a larger version, which got one GPU on one machine in place of its own defaults.

**Cause.** Such a release does not say what was given, and the present release's answer stood in for it.

**Fix.** Those releases keep the rule of 0.8.0. That errs only where a count was given and equals the version's default.

**Test.** `test_it_goes_by_the_defaults_for_a_release_that_0_8_0_left` in `tests/unit/policy/scheduler/test_named_fields.py`.
