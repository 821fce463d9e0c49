# With the guide's settings, HAProxy failed requests for 20 s after a machine died

**Found by** an independent test of the edge, by a model.

**How it showed.** A machine was killed under load, and 364 of 1,173 requests failed while another replica served.

**Cause.** Replicas stay listed until their machine is declared dead. Dead ones have no connections, so with two of them `leastconn` sent each retry to the other.

**Fix.** The guide has `roundrobin` and 30 retries. Health checks would keep `leastconn`, but HAProxy answers 503 at once when every server is down, as when the bridge of a deployment at zero restarts.

**Test.** `tests/system/bridge/test_dead_replicas.py`.
