# A stop that met its machine's death was undone by an adoption

**Found by** an independent review of stops and adoptions, by a model.

**How it showed.** Eight stops got 200, and all eight servers were adopted.

**Cause.** Which starts were lost was read before the stop.

**Fix.** It is read from the outcome of the stop.

**Test.** `tests/unit/controller/api/test_stops_of_lost_replicas.py`.

**Cost.** None.
