# nginx gave up on a large request that the bridge held

**Found by** an independent test of everyday use, by a model.

**How it showed.** A request of 20 MB for a deployment at zero got 504 after 60 s.

**Cause.** The bridge reads no body while it waits, and the guide left nginx's `proxy_send_timeout` at 60 s.

**Fix.** The guide sets it to 10 minutes, like the time for reading. Spooling bodies would let callers fill the bridge's memory or disk.

**Test.** None but the script, since the fault takes a minute to show. `tests/contract/bridge/test_large_deployments.py` runs the guide's block.

**Scripts.** `nginx_drops_a_large_held_request`
