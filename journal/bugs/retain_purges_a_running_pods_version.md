# `retain` purged the version that a Pod served, once its agent was away

**Found by** an independent test of Pods, by a model. Script: `retain_purges_a_running_pods_version`.

**How it showed.** The node was declared dead while the container ran on, and the rule purged its tag.

**Cause.** A lost start counted as no use.

**Fix.** The gate controller's list covers the Pod. For every kind of server, the version's `LastUse` also records the machine on which it was lost. That holds back a rule and `purge` until the machine answers, or an operator declares it dead or forgets it.

**Test.** `test_a_lost_server_needs_its_version_until_its_machine_answers_or_is_given_up` in `tests/unit/policy/test_needs.py`.

**Cost.** A machine that vanishes keeps its servers' versions for up to the week that it stays listed, unless an operator gives it up.
