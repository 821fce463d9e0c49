# A new standby kept taking back the disk room

**Found by** an independent test of replicas, by a model.

**How it showed.** A kept copy never got the room of a standby's copy, since a new standby pinned that every 2 s.

**Cause.** The machine was closed to standbys only until the last one had gone, and the victim still had to be checked.

**Fix.** It stays closed until the fetch that needed the room is over.

**Test.** `tests/unit/policy/scheduler/test_standbys.py`.
