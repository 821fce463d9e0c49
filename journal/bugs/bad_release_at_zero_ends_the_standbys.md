# At 0 replicas, a bad release ended the standbys

**Found by** an independent test of replicas, by a model.

**How it showed.** A mistyped runtime ended the good release's standby, and nothing showed a halt.

**Cause.** Only replicas could show that a release was bad.

**Fix.** Standbys keep the good release while no machine could run the new one, and the deployment says so. At 0 replicas, their failures count towards a halt.

**Test.** `tests/unit/policy/scheduler/test_standbys.py`.
