# Proxies held streams back and ended long calls, and firewalls forgot idle connections

**Found by** a model that put release 0.8.0 behind the faults of real buckets and networks.

**How it showed.** Behind a default nginx the streams delivered nothing, and a `verify` of 75 s began again every minute. Behind a NAT gateway, a client with one address lost one call for each connection that had been idle for four minutes.

**Cause.** Streams did not ask not to be buffered, long calls sent no byte until they were done, and no connection had TCP keepalives.

**Fix.** Streams send `X-Accel-Buffering: no`, also from another site. A long call begins its reply after 15 s if the caller allows that, as the client does, and carries its real status in the body. Clients' connections and those between nodes, among them an agent's spare one, send a keepalive every 25 s.

**Test.** `tests/contract/api/test_late_replies.py`, `test_a_stream_tells_a_proxy_not_to_hold_it_back` in `tests/system/api/test_events.py`, and `test_an_idle_connection_keeps_a_firewall_from_forgetting_it` in `tests/contract/client/test_failover.py`.

**Cost.** Callers that do not send `Weightline-Late` get silence as before, since they would take a late failure for a success.

**Scripts.** `streams_are_held_back_by_nginx`, `verify_never_ends_behind_a_proxy`, `idle_client_fails_behind_nat`.
