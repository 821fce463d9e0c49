# MIG devices escaped a quota

**Found by** an independent test of clients and connectors, by a model.

**How it showed.** A team with a quota of 0 ran a Pod on four MIG devices.

**Cause.** Only resources that end in `/gpu` were counted.

**Fix.** A start records its shares of GPUs, which only quotas count. Counting them as GPUs would have left such a Pod no node to be steered to.

**Test.** `test_shares_of_gpus_count_against_a_quota_but_need_no_whole_gpu` in `tests/unit/policy/scheduler/test_pods.py`.

**Cost.** A small share costs a whole GPU of quota. The field needs format 4.
