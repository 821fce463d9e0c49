# A group was `failed` while a member could still answer

**Found by** a reading of the code, by a model.

**How it showed.** One member of a running group exited while the machine of another was silent.

**Cause.** A failed group did not wait for members that are out of reach.

**Fix.** One that has run stays `stopping` until that machine is back or dead. Its replacement does not wait. One that never ran had no endpoint, and still fails at once, so that a wait for it ends.

**Test.** `tests/unit/policy/scheduler/test_group_life.py`.

**Cost.** It ends as `lost` if that machine is declared dead.
