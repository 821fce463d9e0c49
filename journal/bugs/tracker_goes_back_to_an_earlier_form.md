# A tracker went back to an earlier form of a start

**Found by** an independent test of the clients, by a model.

**How it showed.** `on_change` saw an adapter that had been detached before `follow`.

**Cause.** Nothing ordered a form that was read against the events of a late stream.

**Fix.** After reading a server, the tracker notes the newest event's id. An event up to that one only prompts another read.

**Test.** `tests/unit/client/test_tracker.py`.

**Cost.** One short connection for each lookup that finds a server.
