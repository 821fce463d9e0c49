# Rebuilding releases from deltas

## Problem

A release in which 1% of the values had changed cost every machine and every site a whole copy. The codec makes a delta of about 0.5% of that. It had to reach the machines with
a base once for each site, under the version's regions, and must never bear on what a server sees.

## Options

None but the chosen ones was built, so the others have no numbers.

| Question | Option | Outcome |
|---|---|---|
| How does a delta travel? | As one more encoding of a chunk | Every relay would need the base, or a second store of frames. A finished machine could not feed a latecomer |
| | **As a derived copy**, `big:v2~d` | Trees, gateways, guests, room and recovery needed nothing new. It is listed apart in the inventory, so custody and the views never meet one |
| Files with no delta, such as a new `config.json` | Fetch them after the rebuild | A second round of trees among sites for a few bytes |
| | **They are files of the delta's copy** | The store links or copies them, as it does any shared file |
| Where do rebuilders stand in the release's trees? | As receivers | The top of a tree may be a machine with no base, which reads the whole from the origin |
| | **As holders, until they report that they lack chunks** | A wrong delta fails everywhere at once, and they then share one set of trees. Left to themselves, each would read the origin |
| The base's lease | A committed `Lease` | A write for each placement, and a disk with room for one release would never move on |
| | **Derived in the orders and guidance, and yielding** | The base goes last. Orders carry it since they can overtake the guidance, and the base is often the oldest copy |
| Reading and writing | Mappings | They save one copy, but a bad block would kill the agent with SIGBUS |
| | **`pread`, apply in place, `pwrite`** | |

The rebuild begins only when the delta is whole. By arithmetic that adds a tenth to its time, for a delta of 0.3% over 1 Gbit/s and a rebuild at 4 GB/s.

## Measurements

The host's load was 50 to 130 on 32 Zen 5 cores, so trust the processor time. These are medians of five runs of `python -m bench.rebuild` on 1 to 1.2 GB, with 0.6% of the values changed.

| Case | AVX-512, core-s/GB | AVX2 |
|---|---|---|
| tmpfs, the base in small pages, free memory cold | 0.90 | 1.18 |
| The same over three hops | 1.25 | 1.38 |
| tmpfs, the base itself rebuilt into huge pages, free memory touched first | 0.53 | 0.69 |
| ext4's page cache, likewise | 0.52 | |

The first and third rows run the same code. They differ only in the pages, as [fresh-pages.md](fresh-pages.md) explains.

Those rows used runs of 8 MiB. Each run takes its huge pages in one call, which interrupts every core, so longer runs scale better. Only their length differs here, on 2 GB with AVX-512:

| Run | 1 core, GB/s | 4 cores |
|---|---|---|
| 8 MiB | 1.46 (1.41 to 1.70) | 4.06 (3.77 to 4.64) |
| 16 MiB | 1.80 (1.73 to 1.93) | 5.45 (4.78 to 5.77) |
| **64 MiB**, or less for a small copy or a cold base | 1.83 (1.81 to 1.95) | 7.50 (6.70 to 7.71) |

With that, 1.2 GB with AVX2 gave 1.09 GB/s on one core and 4.9 on four. Five hops cost 0.99 core-s/GB against 0.45 for one. Sixteen cores have not been timed. A file takes one write at a time, which will limit a release of one file.

`python -m tests.support.faults.rebuilds`, with 2% changed, let 0.011 copies into each site, also with new machines, a damaged base, a kill or a cut. A site whose gateway read the origin for a guest took 0.022.
With a delta file gone or changed at the origin, 0.69 to 1.06 copies entered. A group of two moved to a new release of 120 MB in 0.24 to 0.30 s, where its first had taken 1.6 s.

## What went wrong

The seeded simulation found the first three within its first few dozen seeds.

- **A delta and its release evicted each other for ever** on a full disk, since each was a fetch that no start awaited. Such a fetch now evicts nothing that is wanted on the machine.
- **A wanted copy was evicted and reserved again in one step,** if it had been purged, or was marked while a start waited for other victims.
- **Stale advice named a purged delta,** and a controller holds back guidance that names a copy which it does not know.
- **`wire_bytes` showed 93 to 161 MB for a delta of 0.7 MB.** The first guess was that an agent of 0.6.0 had turned deltas off. The bytes were proofs of the origin for custody, which are now left out.
- **One run of the fault suite failed a plain fetch with a division by zero.** Its log was gone. By reading, the only divisor that can be zero is the packed share, if a chunk's bytes on the link are counted a sample before the chunk.
- **Deltas are too small to be chosen as victims,** because a large victim makes them needless. They would have gathered until they filled a release's room.
- **On a full disk every rebuild gave its delta up at once.** The guidance overtook the orders, the release found no room as warming, and that setback counted for good. A whole fetch then ran until the delta took over,
  so the waits looked right. Only the logs of `bench` showed it: 13 to 30 times in each run of five releases. A copy with no room now keeps no history.
- **`bench` filed a delta from another site under `m:1~d`, and one from the origin under no version,** so each release seemed to cost nothing.
- **A group was restarted instead of reloaded,** on disks that hold two releases. Its staged release was superseded, and was still pinned when the next asked for room.
- **The simulated rivals failed any fetch of over 100 s.** A machine reported five times a fetch, and a start moves after 20 s without progress. Of the named workloads only `world` and `no-history` have such a version.

## The simulator beside live runs

Each row is five releases of 60 MB with 1% changed, 8 s apart, onto full disks that hold two and take 60 MB/s. They are single runs on a busy host, before the fixes above.

| Live; simulated | Fetched, MB | From the origin, MB | Mean wait, s |
|---|---|---|---|
| Three replicas reload | 9.9; 10.2 | 291; 271 | 3.3; 5.4 |
| Two reload in each of three sites | 19.9; 20.5 | 367; 344 | 5.4; 6.6 |
| Two new starts in each of two sites | 347; 16 | 230; 141 | 2.8; 4.0 |

Nearly all of the origin's bytes are custody's reads of old releases. In the last row real agents give up a base when another victim's read is late, and take the release from a neighbour. The simulator seldom does.

## When a base gives way to a slow check

A base used to go before any victim whose check at the origin was 2 s late, and the release was then fetched whole. Never giving it up would make a start wait for an origin that hangs.
It now waits for 10 s plus its own size at 1 GB/s, about what the whole fetch would cost, and goes at once if the check fails.
