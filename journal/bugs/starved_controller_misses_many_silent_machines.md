# A starved controller was slow to notice four or more silent machines

**Found by** the fix for fewer.

**How it showed.** It offered their servers for up to ten times as long as usual.

**Cause.** It could not tell silent machines from heartbeats that its starved proxies had yet to pass on.

**Fix.** Each proxy echoes the controller's clock behind what it has received. While all echoes are recent, any number of late machines counts.

**Test.** `tests/unit/controller/test_heartbeats.py` and `tests/contract/controller/test_tls_proxies.py`. The starved fault suite was not run again.

**Cost.** Four small messages a second to each proxy and back. Machines that are starved on the same host are more often called silent for a moment.
