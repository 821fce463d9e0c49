# A reboot took a version in memory whose base was evicted

**Found by** an earlier review. It was a known issue of 0.8.0.

**How it showed.** A start took the base's room, and the release stayed in memory as a spare, even under a server.

**Cause.** The lease of a release did not reach its base and deltas unless it was kept.

**Fix.** Any lease of the release reaches them. An idle release is evicted with them, and needs its own evidence. Only damage, or an agent of 0.8.0, now leaves a release with no base, and that is written to the disk as before. Writing it in place of idle copies was tried, and made it and other copies evict each other in the simulation.

**Test.** `tests/unit/policy/test_in_memory.py`, and a check at every step of the simulation of releases in memory.

**Cost.** A start that needs the room of a served release's base goes elsewhere, or is refused.
