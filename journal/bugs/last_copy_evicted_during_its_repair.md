# A last copy lost its protection once it was no longer listed

**Found by** a model that tested the agent. Scripts: `last_copy_evicted_during_its_repair`, `stray_file_costs_the_last_copy`, `rotten_manifest_record_costs_the_last_copy`, `repair_of_a_shared_file_deletes_a_last_copy`.

**How it showed.** A copy that was withdrawn, under repair or a leftover was deleted to make room, with the only good bytes of a file that the origin had lost.

**Cause.** Protection came from the planner, which knows only listed copies, and leftovers were never asked about. Two copies with one damaged shared file were also repaired one by one, and each leftover was booked in full, so the second was evicted to fit the first.

**Fix.** The agent itself knows which folders may hold a whole file, and each of them needs the [same confirmation](last_copy_evicted_beside_a_down_holder.md). For a folder with no record the controller supplies the manifest, and if the origin has lost that version the folder is repaired and listed again. Copies that share a damaged file are reserved together, in the room that they had. A leftover no longer drops its own file for a link to one that is still to be fetched. None is evicted before the first guidance.

**Test.** `test_a_copy_that_is_no_longer_listed_is_guarded_too`, `test_copies_that_share_a_damaged_file_are_repaired_in_its_place` and `test_a_leftover_keeps_its_file_rather_than_link_to_one_that_may_never_come` in `tests/unit/policy/agent/test_last_copies.py`, and the seeded `tests/agent/test_random_losses.py`.

**Cost.** After a restart the agent cannot tell what an unfinished fetch left from the remains of a copy, so both are guarded. If the origin has lost that version, their room stays taken until it is repaired or purged.
