# A start circled among full machines and never ran

**Found by** an independent test of copies, by a model. Script: `start_circles_among_full_machines`.

**How it showed.** With `import_dirs`, or a version of small files, a start that waited for a check of over 20 s was moved every 20 s. Each move threw the check away.

**Cause.** Its head start could write nothing, but reported a fetch with no reason. The store took that for one that advances and hid the check, so the leader saw neither progress nor a cause.

**Fix.** A head start says so whenever it waits for its room, whatever keeps it from writing. The start then shows `last_copy`, with the check's progress.

**Test.** `tests/contract/agent/test_waiting_for_room.py`.
