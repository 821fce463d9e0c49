# Dropped large packets stalled fetches

**Found by** a model that tested transfers. Script: `dropped_large_packets_stall_fetches`.

**How it showed.** With packets over 4,000 bytes dropped between machines, fetches stood still for up to 46 s beside a sound origin.

**Cause.** Handshakes and probes passed, so every peer was preferred to the origin, again and again.

**Fix.** After two peers in a row have connected and sent nothing, the origin is preferred for 8 s, doubling to a minute, and those peers are reported as unreachable.

**Test.** `test_peers_that_connect_and_send_nothing_do_not_keep_a_fetch_from_the_origin` in `tests/unit/transfer/test_hard_sources.py`.

**Cost.** More reads of the origin while two sources in a row hang.
