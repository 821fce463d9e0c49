# The console was blank under a proxy's path

**Found by** a model that wrote the first test behind a proxy.

**How it showed.** Behind nginx at `/tools/weightline/`, the page loaded none of its files.

**Cause.** Its links and calls began at the root of the host.

**Fix.** They are relative to the page.

**Test.** `test_it_works_behind_a_proxy_and_gives_its_token_to_nobody_else` in `tests/system/console/test_reaching.py`.

**Cost.** None.
