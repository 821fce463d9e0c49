# Under the unit, a machine with bonded cards was refused after a reboot

**Found by** a model that ran the system as an ordinary user.

**How it showed.** The agent was taken for a clone of itself until the machine was declared dead.

**Cause.** Only root may read the board's UUID, and only cards with a permanent address counted.

**Fix.** The unit copies the UUID to `/run` for the agent. With neither a UUID nor a permanent address, the agent uses a bonded card's own address, or one that was set. The unit's new line has not been run under systemd.

**Test.** `tests/contract/agent/test_host_as_user.py`.

**Cost.** The hardware id has a second part for the board, which is compared only if both sides have it.

**Tried.** The first fix mixed the UUID into the hardware id, so a machine that was upgraded and rebooted at once would have been taken for a clone.

**Scripts.** `unit_cannot_read_the_boards_uuid`
