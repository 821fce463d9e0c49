# Starts waited and failed on the one machine that could not read the origin

**Found by** a model that put release 0.8.0 behind the faults of real buckets and networks.

**How it showed.** One machine of three had no right to the bucket. Its three starts were still queued after 90 s, while the others had read the origin.

**Cause.** A failed read of the origin only reordered the machines of one burst. A lone fetch had nobody to change places with.

**Fix.** When every fetch of a version has stood still for five seconds and one cannot read the origin, the planner has another machine fetch it. The first then gets it from that peer. For ten minutes uncached versions avoid the machine, and `status` names it once another has got the copy.

**Tried and dropped.** Moving the start does nothing for a pinned start, a Pod or an attachment, or where no other GPUs are free. In an outage it would also throw away each partial copy. The first version let starts move to a further fetch that had yet to get a byte, which did just that.

**Test.** `tests/unit/policy/planner/test_relief.py`.

**Cost.** A second copy of the version. While the origin is away for all, up to six such fetches in five minutes evict for nothing. The start's machine must be able to reach its peers.

**Scripts.** `start_stays_where_the_origin_is_refused`.
