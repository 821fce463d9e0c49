# A drain stopped a deployment's pin

**Found by** a model that checked its record of clients' requests.

**How it showed.** `drain` replaced and stopped a `pin` replica, and the next fetch evicted its folder.

**Cause.** Only starts outside deployments were spared.

**Fix.** The census and the drain of plain starts use one rule for what serves an outside server. `drain` names such replicas too.

**Test.** `test_a_drain_leaves_a_deployments_pin_to_its_owner` in `tests/unit/policy/scheduler/test_small_deployments.py`.

**Cost.** Such a drain now waits for the pin's owner.

**Scripts.** `drain_stops_pin_replica`
