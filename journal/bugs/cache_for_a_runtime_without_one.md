# `--with cache=` was accepted where no server would see it

**Found by.** The model that made unused `--with` names an error, as a limit of that fix.

**How it showed.** A roll pinned the cache's version on every machine and succeeded, and each server compiled afresh.

**Cause.** Machines did not say which runtimes have a `{cache_dir}`.

**Fix.** They name those that have none, and `cache` is then refused like any other unused name.

**Test.** The last test of `tests/unit/policy/scheduler/test_further_versions.py`.

**Cost.** It is still accepted while an agent of 0.5.0 has the runtime, and in a deployment that has it already.

**Scripts.** None.
