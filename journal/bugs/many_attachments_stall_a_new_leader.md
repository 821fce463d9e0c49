# A new leader looked at all attachments in one step

**Found by** an independent test of the catalog's limits, by a model.

**How it showed.** At a site's limit of 200,000 attachments, a failover stopped writes for about 10 s. With scripted agents and 20,000, the first step took 0.46 s.

**Cause.** Its first step compared every machine's loads with their bindings.

**Fix.** It takes about 5,000 a step, of the machines that report as many loads as they have bindings, all loaded. Any other machine is looked at at once.

**Test.** `tests/unit/policy/scheduler/test_bounded_steps.py`.

**Cost.** Taking the records in at a controller's start still takes time in proportion to their number. The limit itself was not tried again on real processes.
