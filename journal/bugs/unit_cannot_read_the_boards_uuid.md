# Under the unit, a machine with bonded cards was refused after a reboot

**Found by** a model that ran the system as an ordinary user.

**How it showed.** The agent was taken for a clone of itself until the machine was declared dead.

**Cause.** Only root may read the board's UUID, and only cards with a permanent address counted.

**Fix.** The unit copies the UUID to `/run` for the agent. With neither a UUID nor a permanent address, the agent uses a bonded card's own address, or one that was set. The unit's new line has not been run under systemd.

**Test.** `tests/agent/test_host_as_user.py`.

**Cost.** With the new unit a machine's hardware id changes once, so restart the agent before the next reboot.

**Scripts.** `unit_cannot_read_the_boards_uuid`
