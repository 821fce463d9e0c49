# A sound copy with a closed subfolder was called damaged

**Found by** a model that tested [the fix](private_folder_in_a_copy_stops_all_starts.md) that caused the false reason.

**How it showed.** Under an agent that is not root, a subfolder of a copy got mode 644. After a restart its server was told of damage, and the version no longer started there.

**Cause.** The survey passed over the folder, so its files seemed to be missing.

**Fix.** The survey gives the agent back its rights to such a folder before it lists it.

**Test.** `test_a_closed_subfolder_of_a_copy_is_listed_if_it_is_the_agents_own` in `tests/contract/agent/test_what_servers_leave.py`.

**Cost.** None.

**Scripts.** `closed_subfolder_counts_as_damage`.
