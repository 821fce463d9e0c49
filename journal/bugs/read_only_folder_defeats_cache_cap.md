# Without root, a folder's mode defeated the cache cap or the survey

**Found by** a model that tested agents without root. Scripts: `read_only_folder_defeats_cache_cap`, `private_folder_in_store_stops_all_starts`.

**How it showed.** A read-only folder kept a cache for ever. Root's private folder in the store failed every start.

**Cause.** The trim ignored its errors, and the survey passed over none.

**Fix.** A removal gives the owner its rights back first, and logs what it cannot delete. The survey excuses errors outside the agent's own folders.

**Test.** The first two tests of `tests/contract/agent/test_what_servers_leave.py`.

**Cost.** What others keep out of the agent's sight is not counted against the cap. Files that a container wrote as root still cannot be deleted by an ordinary agent, which now says so.
