# A `--with` that 0.5.0 took was refused

**Found by** the script `adapter_roll_stacks_replicas`, whose set-up failed. The fix of `mistyped_with_is_ignored.md` caused it.

**How it showed.** A start or deployment that gave `--with adapter=...` to a runtime with no `{with.NAME}` at all was refused.

**Cause.** Every unused name was refused. But 0.5.0's manual says only that further versions are pinned with the first, and that a start that lacks a needed one is refused.
So a program that gives the same `with` to all its runtimes followed that manual, and its starts would have failed after the upgrade.

**Fix.** A name is refused beside those that the runtime takes, where the server would go on loading an old version, and so is `cache` without a `{cache_dir}`. Users gain from both.
A runtime that takes none gets the version pinned, as before. The reply then has a `notice`, which the Python client logs and the command line prints, since the user may have forgotten `--runtime`.

**Test.** `test_a_runtime_that_takes_no_version_gets_one_pinned_with_a_notice` in `tests/unit/policy/scheduler/test_further_versions.py`, and
`test_a_version_that_the_runtime_does_not_take_is_pinned_and_named` in `tests/system/client/test_deployment_calls.py`.

**Cost.** A program that ignores the notice runs the base model alone.

**Scripts.** `adapter_roll_stacks_replicas` and `mistyped_with_is_ignored`, both unchanged.
