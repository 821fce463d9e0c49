# Where the time of a burst goes

## The method

`python -m bench.bursts.releases WORKLOAD --seed N --checkout DIR` prints these tables. The phases come from the agents' logs and the client's clock, and the cores from samples
twice a second. Every node was a process on one otherwise idle virtual machine with 32 AMD EPYC cores, and each run had a new seed. No run used separate machines,
so the full size here is 330 machines, and not the 2,000 of a real site.

The **limit** is the floor: the model's bytes over the slowest link on its way. Every machine must receive every byte once, and all can do so at the same time.

The earlier bursts flattered the product. They stopped each replica one floor after it was ready, so starts that still waited moved to warm machines, and 4.7 floors looked like 2.2.
Replicas now run until all are ready. `deep-disks` is new: each disk holds 25 models, and each of them is the only copy in the site.

## Release 0.8.0

These are the median runs of three. Times are seconds after the request, when half of the machines, 90% and the last had got so far.

| | `standard-burst` | `sole-victims` | `deep-disks` | `sites-burst` |
|---|---|---|---|---|
| Replicas; machines | 300; 330 | 16; 18 | 16; 18 | About 30; 40 in 8 sites |
| The limit | 21.5 s | 8 s | 8 s | 16 to 32 s |
| p99 in floors, all three runs | 1.28, 1.19, 1.18 | 4.64, 4.71, 4.71 | 9.30, 8.96, 8.81 | 1.54, 2.15, 1.76 |
| Fetch began | 0.8, 1.1, 1.2 | 0.5, 29.3, 29.3 | 48.5, 63.5, 63.5 | 4.2, 10.1, 15.2 |
| Fetched | 22.9, 23.0, 23.1 | 8.7, 37.5, 37.5 | 56.5, 71.5, 71.6 | 30.1, 43.1, 43.1 |
| Ready | 24.7, 25.4, 25.5 | 8.8, 37.7, 37.7 | 56.7, 71.6, 71.7 | 30.2, 43.3, 43.3 |
| The first 90%, mean: waiting for room | 0.8 | 12.2 | 37.7 | 4.3 |
| Receiving and passing on, at the link's rate | 21.5 | 8.0 | 8.0 | 21.9 |
| Waiting for a source | 0.6 | 0.3 | 0.9 | 2.3 |
| The disk's last writes, and the pin | 0.6 | 0.1 | 0.1 | 0.1 |
| The server's own start | 1.2 | 0.1 | 0.1 | 0.1 |
| Busy cores meanwhile; of them the agents' | 22.9; 19.5 | 1.8; 0.6 | 1.2; 0.4 | 8.8; 1.8 |

Every start of the standard burst was placed within 0.2 s, and half of them within 0.02 s.

**Why the last were last.** In the standard burst there is hardly a tail. The last three had fetched with all the others, and then waited 2 s for a core, since 300 servers start at once on one host.
In the other three, machines mostly waited: each had to download its victims from the origin before it could begin, and `deep-disks` drew 31 copies' worth from it.

So the first remedy was to change how machines coordinate, with [a reserve](reserve.md) and [cheaper evidence](evidence.md). The second was to [give each agent less to do](fewer-wake-ups.md).

## After each change

Cells give the p99 in floors of three runs. The small workloads ran side by side.

| | `sole-victims` | The same with `--mirror` | `deep-disks` | `sites-burst` |
|---|---|---|---|---|
| 0.8.0 | 4.64, 4.71, 4.71 | | 9.30, 8.96, 8.81 | 1.54, 2.15, 1.76 |
| The reserve alone, with every victim read whole (`bfe4a3aa`) | 6.67, 6.74, 6.58 | | 3.38, 3.52, 3.67 | 2.71, 2.80, 3.07 |
| And the table of evidence (`b25ec165`) | 9.57, 9.37, 9.36 | 1.08, 1.12, 1.07 | 1.08, 1.07, 1.08 | 1.37, 1.37, 1.21 |

The hypervisor withheld 4 to 12 cores during the last row's `sites-burst`.

The reserve alone made two workloads slower, which we had not expected. Fetches began within 0.1 s, but then shared the origin and the site's link with the reads of their own victims.
With the evidence, half of `deep-disks`' fetches begin within 0.04 s, and a link is idle for 0.35 s in all.

## The standard burst afterwards

`373eb0b3` has the reserve, the evidence and fewer wake-ups. It took turns with 0.8.0, and is **slower**: 1.45, 1.39 and 1.41 floors against 1.28, 1.20 and 1.21. These are the median runs.

| | 0.8.0 | `373eb0b3` |
|---|---|---|
| Fetch began: half, 90%, last | 0.8, 1.3, 1.5 | 0.4, 1.1, 2.5 |
| Fetched | 23.3, 23.4, 23.5 | 28.5, 29.7, 30.2 |
| Ready | 25.3, 26.0, 26.1 | 29.2, 30.1, 30.4 |
| The first 90%, mean: waiting for room | 0.9 | 0.6 |
| Receiving and passing on, at the link's rate | 21.5 | 21.5 |
| Waiting in mid-fetch | 0.9 | **5.7** |
| The disk's last writes, and the pin | 0.6 | 0.2 |
| The server's own start | 1.3 | 0.5 |
| Cores of the agents; of the origin | 20.3; 0.0 | 12.2; 0.7 |
| Copies' worth that agents read back from their disks | 2.4 | 9.2 |

The agents use 40% fewer cores, and every phase but the fetch is shorter. Machines now mostly wait, all together, so there is still hardly a tail.

## What stands in the way

- **`sole-victims` with one store** is worse than in 0.8.0. The version is nine times the reserve, so the origin must hash 16 victims and send one copy. The lab's origin does both at four links' rate,
  which makes a bound of 17 / 4 = 4.25 floors. Release 0.8.0 had read half of the victims beforehand, and kept that evidence, which could lose a version.
  The measured 9.4 is twice the bound. Links were idle for 57 s, and two fetches began only after 35 s.
- **The standard burst** now waits 4 to 6 s in mid-fetch, and the cause has not been traced. The origin uses 0.7 of a core where it used none, so it answers many more checks. Our guess is that a relay
  whose head start has run out holds up every machine beneath it, while its victims are checked. The simulator gives 1.03 on 22 machines, so it lacks this cost.
  Another guess is that all machines are still filling their reserves, since they begin after 5 s and the burst after 11 s. Three runs that were to tell these apart, with no head start, no reserve
  and a longer quiet spell, gave no figure: the hypervisor withheld too many cores, and they ran out of time.
