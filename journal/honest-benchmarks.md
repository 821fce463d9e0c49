# Benchmarks that look like a real fleet

## The problem

Release 0.6.0 made starts wait for two checks, and no published benchmark showed either. Three things hid them:

- Every machine of the standard burst held the same three versions, so each victim had hundreds of other holders.
- The disks were folders in memory. `disk_bytes_per_s` held only an agent's re-reads, and the standard workloads did not set it.
- The server was the built-in `checksum`, which is spared the read of the disk behind a launch.

The old way of comparing releases, running each one's own `bench`, could not be mended either: an old release ignores a field that it does not know.

## Filling the disks

| Option | Result |
|---|---|
| Warm-up starts, as before | They cannot choose a machine's contents, they run at the link's rate, and they leave demand in the planner's history |
| `pin` starts on named machines with no throttle, then a restart | The same trace of demand. The baseline commit cannot name a machine. Not built |
| Hard links or sparse files, to afford disks of 27 newcomers as the customer has | A link's count is part of the agent's stamps, and holes would hide the cost of freeing. Not built |
| **Writing the copies while the agents are down** | Chosen. It takes 2 to 12 s for 24 machines, with their restart. It depends on the disk's layout, so the baseline commit needs ten lines of its own |

The first test of the order of `preload` failed: an agent that restarted evicted by name. It now takes each copy's last use from the time of its last check,
which its manifest already carried. Older releases still go by name, so the generated names say nothing of size or popularity.

A disk of the standard burst holds only 1.25 newcomers, since 330 of them must fit in one host's memory. With old versions as large as the newcomer, one copy that
must stay would bar a machine, which cannot happen on a real disk. So its old versions are 3 to 12% of the newcomer. `mixed-victims` has the large ones, on disks of 2.5.

## Slow writes

| Option | Result |
|---|---|
| Loop devices under the kernel's throttle | The truest, but it needs root and keeps every byte twice |
| Pacing each write in the transfer code | It acts as a disk with no page cache, and only for releases that have it. Not built |
| A preloaded C library | It needs a compiler, and servers would inherit it. Not built |
| **Replacing `fsync` and `sync_file_range` in the agent's process** | Chosen. It is 80 lines that import nothing of the product, so any release gets the same disk |

A block is charged once, when it is first sent to the disk. The first draft told files apart by path, which would have charged a copy again after its rename, and
not at all if it was fetched again into a reused inode. It uses the inode's generation instead.
If the write-back ever moves into native code, it will pass this by. `tests/system/lab/test_playing.py` then fails, since it times a start onto a slow disk.

The kernel's own background write-back is not modelled. That is true of files of this size, but it makes the baseline commit, which syncs only at the end, pay two floors.

Not charged: a server's own reads of a copy that is not in memory, and chunks that are sent to peers from the disk.

## What they show

Single runs of `bench/releases.py` with seed 1, on four cores of a host whose load was 30 to 60. The p99 is in floors, and the rest is in copies of the newcomer.

| Workload | Release | p99 | Origin | Disk reads |
|---|---|---|---|---|
| `mixed-victims` | 0.6.0 | 3.14 | 1.6 | 35 |
| | With custody, the same day | 1.12 | 1.0 | 0.4 |
| The same on 9 machines | Baseline commit | 2.12 | 1.0 | 0 |
| `mixed-victims-slow-disks` on 12 | 0.5.0 | 1.05 | 1.0 | 0 |
| `bursts-in-a-row` | 0.5.0 | 1.11 | 1.0 | 0 |
| | 0.6.0 | 4.30 | 1.5 | 34 |
| `sole-victims` | 0.5.0 | 1.22 | 1.0 | 0 |
| | 0.6.0 | 5.93 | 19.1 | 0 |
| `killed-halfway` on 22 | 0.5.0 | 1.12 | 1.0 | 0 |

While 40 more agents shared those four cores, 0.5.0 gave 1.59 and 2.07 instead of 1.11 and 1.22. I first suspected the new disk, but both came back when run alone.

With a disk exactly as fast as the link, time in which the disk idles is never made up. A fetch's write-back gathers bytes for up to 0.5 s, which is 6% of a floor of 8 s.

`mixed-lab` now begins with a plausible history and pays for reads. With six unused releases a day, the simulator then fetches 3.3 times the baseline's bytes, against 2.1 when
the disks begin with nothing of use. [charging-the-checks](charging-the-checks.md) has what became of that.
