# `export` and `apply` dropped a `gpus` that equalled the version's default

**Found by** an independent test of everyday use, by a model.

**How it showed.** A deployment was given 2 GPUs, its version's default. The next version's default was 8, and its servers got 8 with no word in the plan.

**Cause.** The API did not show which values had been set, so the client dropped equal ones from both sides, and cleared them with every write.

**Fix.** A deployment shows `given`. The file's values are sent as they are, and the plan shows a count of GPUs or machines that changes with the version.

**Test.** `test_gpus_that_equal_the_default_stay_and_a_new_default_is_shown` in `tests/system/client/test_apply.py`.

**Scripts.** `apply_forgets_the_gpus_that_were_set`
