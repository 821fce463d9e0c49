# A reload stopped an early server whose store lay in an exposed folder

**Found by** an independent test of servers, by a model.

**How it showed.** `on_load` succeeded and the server had no file open, yet it was stopped "since it still used the old copy".

**Cause.** The private copy was mounted inside the store, so exposing a folder above the store took that mount along. The keeper then took it for a wrapper's.

**Fix.** The private copy is made in a place that no server is shown.

**Test.** `test_an_early_server_gives_up_its_copy_although_the_store_lies_in_an_exposed_folder` in `tests/contract/agent/test_attaching.py`.

**Cost.** None.
