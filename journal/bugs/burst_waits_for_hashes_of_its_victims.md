# A burst onto disks full of last copies waited until the origin had hashed every victim

**Found by** an independent test of slow starts, by a model.

**How it showed.** Seven machines took 4.7 floors, and 1.1 on disks with room. In a stream of releases, the one replica whose machine had the last copy of an old release reloaded 9 s after the others.

**Cause.** A fetch could use only the free space until its victims had passed their checks, and a rebuild not even that. The origin hashed all machines' victims side by side.

**Fix.** The copy goes to memory, its server starts there, and it is written once the victims have passed. [The decision](../start-first.md) has the rest.

**Test.** `tests/unit/policy/test_memory_first.py`, and the files of that name in `tests/simulation/` and `tests/system/agent/`.

**Scripts.** `burst_waits_for_hashes_of_its_victims`, `reload_waits_for_a_hash_of_an_old_release`
