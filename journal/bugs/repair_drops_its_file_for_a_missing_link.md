# A repair dropped its own file for a link that was not there

**Found by** a model that tested the agent.

**How it showed.** Two copies shared a file that the origin had lost. One was deleted by hand, and the other had a stray file. Its repair deleted the last good file, and then found nothing to link to.

**Cause.** A repair deleted each file that the agent's account said another copy held.

**Fix.** Such a file goes only if the other is the same inode or has just been hashed right, or if it is too short. A link no longer replaces anything. So a file that stays fails the link, and the next try keeps it as the copy's own.

**Test.** `tests/unit/policy/agent/test_relinking.py`, and `test_a_file_gives_way_to_a_link_only_if_it_is_spare` in `tests/contract/agent/test_disk_contract.py`.

**Cost.** Where the two are different inodes, one is read, and other work on the disk waits for that. A copy whose link has failed shares no file.

**Scripts.** `repair_drops_its_file_for_a_missing_link`.
