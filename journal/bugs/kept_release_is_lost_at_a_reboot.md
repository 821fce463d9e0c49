# A version in memory was listed as kept and synced while no disk had it

**Found by** an independent test of copies and custody, by a model.

**How it showed.** `warm --keep` succeeded with the base evicted and the disk pinned, and a reboot lost the version.

**Cause.** The inventory did not say whether a copy in memory could be made again.

**Fix.** `Inventory.restorable` says so. Any other is listed as neither `synced` nor `kept`, and counts for nothing in the notice about room. `warm --keep` is refused if all copies are of that kind and no disk has room. No server is stopped to make room, so a reboot still takes such a copy.

**Test.** `test_a_release_that_no_disk_has_room_for_cannot_be_kept` in `tests/unit/policy/test_in_memory.py`.

**Cost.** A new refusal.

**Scripts.** `kept_release_is_lost_at_a_reboot`
