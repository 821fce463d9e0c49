# A guest showed a deleted version as saved

**Found by** the fault suite for sites with more purges, in both of two runs.

**How it showed.** A removed site published a version that admits a guest, and purged it. The trusted sites showed it as purged. The guest showed it as saved for good, although its files were gone.

**Cause.** A trusted site tells others only of the purges that the fleet has ruled, since its own may hold only for itself. Another trusted site sees the rest at the origin, but a guest cannot.

**Fix.** A site that has a version as purged with no ruling asks the origin on the guest's behalf.

**Test.** `test_a_guest_finds_purged_what_a_removed_site_has_saved_and_deleted` in `tests/system/sites/test_lasting_names.py`.
