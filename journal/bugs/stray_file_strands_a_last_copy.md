# A stray file kept a last copy from being rescued

**Found by** an independent test of the core, by a model.

**How it showed.** The origin had lost a version, and an editor's swap file lay in its only copy, under a server. A drain never copied it, and `status` said that no machine had a copy.

**Cause.** The copy was withdrawn, and its repair waited for the server. To the leader it was only remains, which are mended in their place.

**Fix.** `Inventory.intact` names such copies. They feed peers, also after the agent's restart, and the salvage fetches from them onto a machine that stays.

**Test.** `test_a_last_copy_with_a_stray_file_is_rescued_from_under_its_server` in `tests/unit/policy/test_unlisted_copies.py`.

**Cost.** A new optional field.
