# A roll stopped serving replicas while the origin was away

**Found by** an independent test of the core, by a model.

**How it showed.** No machine had the new version. After five seconds the roll stopped replicas for it, and they stayed down. The first script is lost, so the test reproduces this.

**Cause.** A machine that reported no fetch was taken to have no room for one. At a `max_surge` of 0 nothing looked for a copy at all.

**Fix.** `Supply` says whether a release can be had, and nothing is stopped for room until it can. A copy on a machine that answers is proof. Without one, a roll waits for any fetch that has had room, and otherwise needs the controller's probe of the origin to succeed.

**Test.** `tests/unit/policy/scheduler/test_supply.py`.

**Cost.** An origin that goes away just before or after a stop still costs that replica, where no disk holds both versions.
