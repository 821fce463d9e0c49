# `apply` refused the revert of a bad canary

**Found by** an independent test of the edge, by a model.

**How it showed.** A file kept `canary = 1` from one release to the next, as the guide allows. Reverting its version was refused, so the canary went on serving.

**Cause.** The revert asked for a canary of the good release beside itself.

**Fix.** On that refusal, `apply` writes the release without the canary.

**Test.** `test_reverting_the_version_ends_a_canary_that_the_file_still_has` in `tests/system/client/test_apply.py`.
