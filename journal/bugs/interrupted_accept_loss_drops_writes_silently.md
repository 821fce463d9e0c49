# An interrupted `accept-loss` dropped writes with no new generation

**Found by** an independent test of the core, by a record of clients' calls, by a model.

**How it showed.** The controller that carried out `accept-loss` died as its etcd started, and then all three returned. The catalog opened in the same generation without the writes that the other two had. Three running servers were never adopted, and their GPUs showed as free.

**Cause.** A founder marks its log as the freshest before etcd starts, and writes the new generation afterwards. The operator's order was only in memory. So the next, plain founding took that log, and knew of no loss.

**Fix.** The founder notes the accepted loss on its disk before it touches the log. Any later founding from that copy carries the order out: it begins a new generation, so that servers are adopted and lasting facts are merged.

The writes that the operator gave up stay lost, although their disks have returned. Ranking the log by its earlier position would keep them. That was rejected, since a log that etcd has rewritten cannot take another's entries as that position suggests.

**Test.** `tests/system/catalog/test_interrupted_losses.py`.
