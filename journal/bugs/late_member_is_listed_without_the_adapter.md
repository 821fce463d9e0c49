# A group was listed with an adapter that a late member never got

**Found by** a model that tested servers and their hooks.

**How it showed.** Rank 1 opened its port 5 s after rank 0. It never got `on_attach`, and the group stayed under `--attached`.

**Cause.** One refused connection was taken to mean that the member takes no calls.

**Fix.** The keeper notes each POST that it leaves out, and any agent then watches that port. If it opens, the whole group unloads the attachment and loads it again, since the members' hooks may wait for each other. A member that missed a reload is stopped. Waiting for every port would hang members that never listen, and replacing the group would meet the same delay again.

**Test.** `tests/contract/agent/test_members_without_ports.py` and `tests/unit/policy/scheduler/test_hooks_together.py`.

**Cost.** Four connection attempts a second to such a member. The group is listed for about half a second after the port opens, unless the runtime has `ready.ranks = "all"`.

**Scripts.** `late_member_is_listed_without_the_adapter`
