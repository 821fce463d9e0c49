# Standbys kept their disk room from the wrong copies

**Found by** a model that tested standbys on the real programs, and by reading the agent's other refusals.

**How it showed.** `warm --keep` never got its copy while a standby's pin took the room. A start failed where only a standby kept its copy from being repaired.
A standby whose own attachment did not fit killed all the standbys on its machine.

**Cause.** An agent asked for its standbys to be stopped whenever any pin lacked room, and for nothing else.

**Fix.** It asks for the pins of other starts, for repairs that those wait for, and for warming to which the planner has offered a standby's copy. No standby is placed there meanwhile.

**Test.** Those about standbys in `tests/unit/policy/agent/test_space.py`, and `test_a_copy_that_is_to_be_kept_takes_a_standbys_disk_room`.

**Cost.** None.
