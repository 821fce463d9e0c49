# A member that does not listen lost its copy while rank 0 was in its hook

**Found by** a model that tested servers and their hooks.

**How it showed.** During a slow `on_load`, rank 1 got "No such file or directory" from the old copy.

**Cause.** A keeper that left a POST out unmounted at once, and knew nothing of rank 0.

**Fix.** The orders for a reload or a detach say `awaits_head` until rank 0 has reported the end of its hook. The keeper waits for that, and still sends the POST if the port opens meanwhile. The wait counts against no timeout, so an absent catalog stops no server.

**Test.** `tests/contract/agent/test_members_without_ports.py` and `tests/unit/policy/scheduler/test_hooks_together.py`.

**Cost.** Up to one more commit for each reload or detach of a group. It holds once the catalog has format 4, for servers that this release launched.

**Scripts.** `member_loses_its_copy_during_the_hook`
