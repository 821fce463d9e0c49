# A refused stop still stopped a lost replica's server

**Found by** an independent review of stops and adoptions, by a model.

**How it showed.** Stops that got 404 or 409 kept their servers from being adopted.

**Cause.** That step came first, and had no key.

**Fix.** It comes after the leader has accepted the stop, and before the answer.

**Test.** `tests/unit/controller/api/test_stops_of_lost_replicas.py`.

**Cost.** If only that step fails, the call gets 503 and must be repeated.
