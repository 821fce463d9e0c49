# A wide canary stopped the good release's standbys

**Found by** an independent test of replicas, by a model.

**How it showed.** Beside a canary of eight GPUs, two standbys of one GPU were stopped with 13 GPUs free.

**Cause.** The share was claimed for the newest release, and not for the one that the standbys ran.

**Fix.** One function gives the release for both.

**Test.** `tests/unit/policy/scheduler/test_standbys.py`.
