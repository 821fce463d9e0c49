# Figures on the mended lab

The lab had [hidden the default mirror](bugs/lab_hides_the_default_mirror.md), [fallen behind its schedule](bugs/player_falls_behind.md) and [never finished a burst of Pods](bugs/burst_of_pods_never_ends.md). These are the first runs since. Every run is listed.

## What 0.9.0 takes

The command is `bench.bursts.releases WORKLOAD --checkout DIR`. These single runs shared four cores of a busy host, so they show sizes only.

| Workload | Seed | p99 | As published |
|---|---|---|---|
| `sole-victims --mirror same-device`, the default installation | 7111 | 5.64 floors, of which the links idled for 4.4. A second run passed its limit of 185 s, most of it spent before the burst | 1.15, with the mirror on another device |
| The same with `--machines 6` | 1 | 2.29 floors | |
| `release-stream` | 7110 | 85 s, with a mean of 20 s. Sites took in 0.5 to 2.1 copies | 2.9 s, and 0.48 copies |

Releases of that stream are 6 s apart and the origin needs 8.3 s to hash one, so whoever must evict a last copy falls ever further behind.

## Beside 0.9.0

These ran in turn with 0.9.0 on a quiet machine of 32 cores.

| Case | 0.9.0 | Later | Commit |
|---|---|---|---|
| `kubernetes.pods standard-burst`: the p99 of 300 Pods, in floors | 2.090 | 2.088, 2.092 | `c229f708` |
| `standard-burst`, seed 7121: the p99 in floors | 1.189 | 1.231 | `6650ba73` |
| `agent.single_start`: from the end of the fetch of 4 GB until the server runs, in seconds | 2.375, 0.159, 0.155 | 0.299, 0.298, 0.315 | `6650ba73` |
| The same before the second locker was started during the fetch | 0.172, 0.163, 0.174 | 0.387, 0.486, 0.347 | `c229f708` |
| The same again, on a host whose locks need pipes | 0.184, 0.160, 0.506 | 0.393, 0.645, 0.484 | `c229f708` |
| A warm start: the median of four in each run | 0.134, 0.154, 0.152 | 0.144, 0.148, 0.139 | `6650ba73` |

The machine's kernel lets compaction move locked pages. For all single starts but the row with pipes, a mount in a private namespace made the agent see the setting of the standard installation.
0.9.0's 2.375 and 0.506 s were not traced. They look like [a file that was hashed again](bugs/one_lost_page_costs_a_whole_hash.md).

[Pods miss their target](one-read-for-each-container.md#a-first-container-that-comes-at-once), because each container waits for a read of the disk.

### The standard burst

One pair of runs is only a lead. These are the mean seconds of the first 90% of the replicas.

| | Before the fetch | Bytes on the link | Link idle | Disk and pin | From the launch until ready |
|---|---|---|---|---|---|
| 0.9.0 | 0.49 | 21.47 | 1.19 | 0.49 | 1.20 |
| `6650ba73` | 0.51 | 21.47 | 0.53 | 0.57 | 2.58 |

The loss lies wholly after the launch, where 300 servers share the host's cores. It was not traced. The suspects are the filter and the read behind each shielded server, and the larger work of making a server's view.
The page lock is not among them, since nothing is locked on these disks in memory. So the lab's bursts still leave out that cost.

### The lock before a cold launch

A cold start of 4 GB costs 0.14 s more than in 0.9.0, which is 3% of it at 1 GB/s. A trace on a busy host showed 15 to 20 ms a GB for the lock, or 45 with pipes, and one more look at the files. That would be 2 to 3 s for 140 GB.

| Option | Verdict |
|---|---|
| Start the second locker during the fetch | Done. The time after the fetch went from 0.35 to 0.49 s down to 0.30 to 0.32, in separate series |
| Lock while the copy is flushed and the start is placed | It would hide up to 0.1 s, whatever the size. Not built |
| Launch first and lock afterwards | It would remove the cost. But a page that is reclaimed in between, and whose write the disk had missed, would reach the server |
