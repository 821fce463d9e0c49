# The console's figures disagreed with each other and with `status`

**Found by** a model that used the console in a browser.

**How it showed.** The tiles left out a silent machine that `status` counted, and a dead one had "8 of 8 GPUs free". "Servers" meant both processes and replicas. A canary's old release was both "serving" and "previous". The page of sites showed one site's tiles unlabelled, a round trip of "0 ms" before it was timed, and no headings on a phone.

**Cause.** Each panel had its own idea of what to count.

**Fix.** The tiles count what `status` counts, and only ready machines have free GPUs. Replicas are called so, each release is named once with its count, and an untimed round trip is left blank, also by `weightline sites`.

**Test.** `test_a_silent_machines_server_is_not_counted_and_is_then_lost` in `tests/system/console/test_console.py`, with `test_layout.py`, `test_sites.py` and `test_versions_in_use.py` beside it.

**Cost.** None.
