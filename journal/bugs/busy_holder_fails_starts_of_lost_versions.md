# Starts failed with `origin_changed` while a healthy holder was feeding them

**Found by** an independent test of the catalog and the own origin, by a model.

**How it showed.** One machine held eight versions of 4 GiB that the origin had lost, and eight machines each started one. Each fetch was given up about every 24 s, and a start failed after eight attempts. With a sound origin, over half of the bytes came from there.

**Cause.** A large version has 24 stripes with a connection each, and a holder reset every connection beyond 96. A refused stripe went to the origin, and failed the whole fetch after 20 s although the others advanced.

**Fix.** The limit of 96, which bounds memory, now counts only the connections that are sending. The others wait their turn and say so, and the next turn goes to the machine that has the fewest. Receivers of 0.9.0 understand that already. Beyond 1,024 connections a machine gets only one, which its stripes use one after another. A stripe does not fail while its own peers feed the others. Having the connected stripe take the others' chunks was tried first, and failed, since a helper takes only its own share of them.

Refusing with a reason, or telling the planner of the limit, was rejected. Either would leave some stripes, and the trees below them, with nothing until others had finished.

**Test.** `tests/contract/transfer/test_busy_holder.py`.
