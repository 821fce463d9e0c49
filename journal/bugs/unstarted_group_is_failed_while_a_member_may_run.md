# A group that never ran was `failed` while a member could run

**Found by** a reading of the code, by a model.

**How it showed.** A member's machine fell silent while the group was starting, and the group was `failed` 15 s later. So was one with a member that survived SIGKILL.

**Cause.** Only a group that had run waited for a silent member, so that a wait for it would end. But the clients' waits end at `stopping`.

**Fix.** A failed group ends with its last member. Its replacement does not wait.

**Test.** `tests/unit/policy/scheduler/test_group_life.py`.

**Cost.** It stays `stopping`, with its reason, until that machine is back, and is `lost` if it is declared dead.
