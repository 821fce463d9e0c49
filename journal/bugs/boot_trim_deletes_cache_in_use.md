# The trim at start-up deleted a cache in use

**Found by** a model that followed up earlier leads. Script: `boot_trim_deletes_cache_in_use`.

**How it showed.** While a new agent waited for a stray process, it deleted an adopted server's cache.

**Cause.** The trim began before the adopted servers' folders were held.

**Fix.** It begins after them.

**Test.** `test_the_trim_at_start_up_spares_an_adopted_servers_cache` in `tests/contract/agent/test_what_servers_leave.py`.

**Cost.** None.
