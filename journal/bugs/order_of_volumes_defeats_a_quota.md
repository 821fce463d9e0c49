# A Pod escaped its quota if another volume came first

**Found by** an independent test of Pods, by a model.

**How it showed.** Four Pods ran on 8 GPUs under a quota of 2.

**Cause.** A Pod's team was that of its first volume.

**Fix.** A Pod counts against each team that owns one of its versions. Charging only the first such team would still have let the order decide.

**Test.** `test_a_pod_counts_against_a_quota_whatever_the_order_of_its_volumes` in `tests/unit/policy/scheduler/test_pods.py`.

**Cost.** A Pod with two teams' versions needs room in both quotas. Only the first team sees its start.
