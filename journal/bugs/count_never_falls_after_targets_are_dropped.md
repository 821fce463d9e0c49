# The guide's remedy for servers without metrics did not let the count fall

**Found by** an independent test of the fixes to the bridge, by a model.

**How it showed.** A deployment's servers had no metrics, and were dropped from Prometheus's targets as the guide said. Its count stayed where it was.

**Cause.** A bridge remembers, for as long as it runs, that a deployment has been among the targets. It must, since targets that vanish look the same when discovery has broken.

**Fix.** The guide's remedy now includes a restart of the bridge. The code is unchanged.

**Test.** None. The finder's control, in which the bridge starts after the targets were dropped, passes.
