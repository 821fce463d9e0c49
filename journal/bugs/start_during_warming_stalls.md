# A start that arrived during warming stalled

**Found by** a model that timed whole starts of 4 GiB on a link of 10 Gbit/s. With a start 0.1 s into the warming, the fetch took 2.4 to 2.9 floors.

**Cause.** A source holds back requests that no start waits for while it sends any that one does. The requests that were out when the start came stayed of the first kind. As soon as one stripe had
got through its own, its new requests held the other stripes' old ones back, and answers go in order.

**Fix.** A request has the priority of any behind it on its connection, so a source reads ahead while it serves one that is not awaited. When its priority rises, a receiver sends a request for no pieces,
which gateways pass on. A source of 0.8.0 ignores that request, and stalls as before. Reconnecting would have cured that too, but drops what is on its way, and between sites it costs a new visit.

**Gain.** Eight stripes of 192 MiB in all, at 60 MB/s, took 1.43, 1.12 and 1.57 floors before, and 1.03, 1.03 and 1.02 after. The 4 GiB were not timed again.

**Test.** `test_requests_that_are_out_take_on_the_priority_of_a_start` in `tests/contract/transfer/test_gateway.py`.
