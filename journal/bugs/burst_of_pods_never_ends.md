# The benchmark of 300 Pods never ended

**Found by** an independent test of the limits, by a model.

**How it showed.** Pods started in waves of 32, a floor apart, until the run passed its time limit.

**Cause.** The stand-in kubelets followed each volume's link in asyncio's default pool, and that call blocks for the read of the copy.

**Fix.** Each Pod has a thread of its own, and tries again if it is held for too long, as a kubelet does.

**Test.** `bench.kubernetes.pods standard-burst` now ends, with all 300 started.
