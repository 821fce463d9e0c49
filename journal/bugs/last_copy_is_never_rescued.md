# Rescues and kept copies found no room among shared files

**Found by** a model that checked a record of requests against the promises. Scripts: `last_copy_is_never_rescued`, `keep_never_fits_beside_shared_files`.

**How it showed.** On full disks whose versions shared a base file, neither a rescue nor `warm --keep` ever made a copy, and nothing said so.

**Cause.** The planner credited each victim with its shared files, which go only with their last holder. It named too few, and the agent declined the fetch.

**Fix.** `MachineEntry.first_to_evict` counts links. An operator's copy or a rescue may also take the room of any idle copy, since only the agent knows which it can give up safely. Rescues count only holders that are heard, go to cordoned machines if there are no others, and have a notice when they lack room.

**Test.** `tests/unit/policy/planner/test_kept_copies.py`.

**Cost.** Choosing victims now takes time in proportion to the files on that machine. A holder that is silent for a few seconds can cause one more rescue.
