# A burst with `anywhere` was refused while other sites were idle

**Found by** an independent test of gateways and `anywhere`, by a model. Script: `anywhere_burst_is_refused_beside_idle_sites`.

**How it showed.** Of eight requests at once, four were refused with `no_capacity` beside eight free GPUs elsewhere.

**Cause.** Each request saw the same free GPUs at home and asked no other site. The leader then found them gone.

**Fix.** The offers say if sites were left unasked. The leader then neither refuses nor preempts, but keeps the rest queued until all sites have been asked. It books its own part first, so whatever its placer turns down goes elsewhere too.

**Test.** `a_burst_is_neither_refused_nor_preempts_beside_idle_sites` in `tests/simulation/test_asking_stories.py`.

**Cost.** Only the replicas that find no place wait for a further round trip.
