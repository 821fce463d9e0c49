# A group was `failed` while its rank 0 still answered

**Found by.** An independent test of the record of calls under faults, by a model.

**How it showed.** Rank 0's agent crashed. The group ended as `failed`, and its server ran on.

**Cause.** A group with a silent member was declared failed, and a failed group does not wait for members that are out of reach.

**Fix.** It is now stopped instead, and stays `stopping` until that machine is back or dead. A group whose other member really fails still ends without waiting for the silent one.

**Test.** `test_a_group_with_a_silent_member_gets_its_drain_and_is_replaced_first_if_there_is_room`.

**Cost.** None that is known.
