# A machine remembered only its last clone's address

**Found by** a model that tested the core.

**How it showed.** With two clones that had both been refused, one took an idle machine's name while its agent restarted. And after a clone on other hardware had stated the machine's own address, the machine's reboot was refused as that clone.

**Cause.** A clone was known by one address, which each refusal replaced.

**Fix.** While any clone is on record, every host that cannot be a reboot is refused until the machine is dead. A host that can be one is doubted only if some clone has passed for one too, which the record now says.

**Test.** `tests/unit/policy/scheduler/test_several_clones.py`.

**Cost.** An idle machine that comes back with new hardware within ten minutes of a clone waits for `dead_after_s` or `declare-dead`. The machine's record has a new optional field; where a leader of 0.5.0 drops it, the address decides as before.

**Scripts.** `second_clone_takes_idle_machines_name`, `reboot_is_refused_after_a_clone`
