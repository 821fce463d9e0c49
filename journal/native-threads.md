# Native threads for a whole fetch

## The problem

[Runs in one native call](native-runs.md) stopped at about 4 GB/s on 8 cores, where a throw-away relay in C did 8. Threads went back to the interpreter every 10 ms, a relay read back and packed again
what it had just received, and [fresh pages](fresh-pages.md) cost as much as all the rest.

Figures are from a Zen 5 virtual machine whose load was between 10 and 110, on loopback. Rates there varied twofold from run to run, so only the core-seconds say much.

## The budget

In core-seconds a GB, for chunks of 2 MiB. `bench/stages.py` gives the computing, and `perf` on `bench/relay.py` the kernel's part. The AVX2 column is this processor held to it.

| Stage | AVX2 | AVX-512 | The prototype, AVX-512 |
|---|---|---|---|
| Receive | 0.14 | 0.14 | 0.16 to 0.24 |
| Open, and seal again | 0.07 | 0.05 | 0.14 |
| Hash | 0.30 | 0.12 | 0.14 |
| Write | 0.15 | 0.15 | 0.14, or 0.42 into new pages |
| Send | 0.22 | 0.22 | 0.17 to 0.19 |
| The interpreter | 0.03 | 0.03 | |
| **In all** | 0.91 | 0.71 | 0.76 to 0.83 |
| Unpacking BF16, which saves a third of the first two rows and the send | 0.07 | 0.03 | 0.05 |
| What forwarding saves: reading back; packing again | 0.06 to 0.25; 0.10 | 0.06 to 0.25; 0.04 | |

## The result

Medians of three runs on 8 cores, with the range, all within six minutes. `bench/relay.py encrypted` gives ours, and `--fresh` the second column.

| Relay | Over old pages, s a GB | Into new pages |
|---|---|---|
| 0.6.0 | 0.91 (0.88-0.94) | 1.53 (1.47-1.88) |
| The prototype | 0.76 (0.72-0.89) | 1.09 (0.93-1.16) |
| **Now** | 0.80 (0.74-0.81) | 0.82 (0.73-0.97) |
| Now, but with the cipher of one lane | | 0.87 (0.80-0.95) |
| Now, but with small pages | | 1.37 (1.21-1.40) |

So huge pages gain about 0.55, the wider cipher 0.06, and the threads and forwarding together only about 0.1 on bytes that do not pack. Those two were not timed apart.

**The targets for the rate were not shown to be met.** Over old pages those runs gave 1.9 GB/s (1.2-4.8), against 2.4 (1.5-3.4) for 0.6.0 and 3.9 (2.9-5.4) for the prototype. Into new ones they gave 2.5, 1.8 and 3.0.
In a calmer minute the relay held 7 to 8 GB/s once under way, where the prototype had given 7.4. A quiet host whose bare loop gave 5.4 to 6.9 GB/s ran an earlier state, without the last three items under "What went wrong":
4.1 to 4.5 GB/s at 1.64 s a GB, and 4.2 to 4.4 for BF16 on 16 cores, of which 9.5 were busy. Why that host costs twice as much is not known.

| `bench/cold_start.py`, single runs | Now | 0.6.0 |
|---|---|---|
| `--size 4GB --replicas 3 --gbit 50 --touch` | 1.85 s, 1.39 bare copies, 11 core-seconds | 3.15 s, 2.32, 22 |
| `--size 4.4GB --files 4 --holders 1 --gbit 20 --flow-gbit 0.6` | 1.61 floors | 2.68 |

| One hop over TCP on 8 cores, hashed: `bench/relay.py --gib 4 --leaf` | GB/s | s a GB |
|---|---|---|
| Ours, which alone is encrypted | 6.2 (1.8-6.5) | 0.46 |
| Mooncake's transfer engine | 2.9 (1.6-3.9) | 1.48 |
| NIXL | 3.6 (3.6-5.6) | 0.63 |

Neither rival was tuned beyond the settings in `bench/rivals/engines.py`.

## The options

| Option | Figures | Verdict |
|---|---|---|
| Worker processes in Python | The prototype's loop in four of them took 0.90 s a GB, against 1.03 in one and 0.76 in C | No. Each costs 25 MB, and leases, the chunk map and frames would have to cross between them |
| **A native thread for each connection that is read** | Above | Shipped. Python queues jobs ahead, so it may be late without stopping the bytes |
| Native threads for sending too | | Not built. One call already covers a whole request, and keepalives, priorities and moved files need Python |
| **Hand frames to the senders' threads** | 60 to 95% of chunks went as they came, in most runs | Shipped. A machine has all its children in one tree, so one thread could not send to them all |
| Reading the origin with AWS's CRT | 0.50 and 0.52 s a GB, unhashed. obstore with the intake took 0.61 and 0.66, of which the hash is 0.12 | No gain, and S3 only. So obstore's threads own the origin's sockets, and Python takes a few turns for each range of 8 MiB |
| **AEGIS-128X4 and X2** | 0.025 and 0.034 s a GB, against 0.068 | Shipped. The handshake picks, so 0.6.0 gets 128L |
| **Zig's BLAKE3 for odd sizes and other processors** | 0.66 to 0.75 s a GB | Shipped, since the package needs the interpreter's lock. It is slower for tails and tiny files. ARM was not timed |

## More connections

A receiver cannot see that each connection is capped, so a stripe tries twice as many. Judging by its own rate would start a race for shares of a full link, so the whole machine must gain.
Trials on a relay that the processor limited took it from 5.6 to 4.3 GB/s, so such a stripe makes none.

## When the processor is the limit

The planner may always blame one machine against the link's nominal rate. With every feed below that rate it blamed them in turn, which the fluid model in `tests/simulation/fanout/test_fanout.py` reproduces.
Dropping the nominal rate would hide a slow machine in a small burst. So each stripe now reports whether its thread mostly runs, waits for a core or keeps to its share, and the planner goes by that.

## What went wrong

- **Storing the origin's ranges as they came** took a burst of 22 machines at 50 Mbit/s from 1.02 floors to 1.04, and from 1.09 to 1.15 under load. A tree never makes up the time of a range that went first.
  Ranges now overtake only on fast links. That burst then took 1.021 against 0.6.0's 1.015 to 1.017, and 20 to 22 core-seconds against 24 to 26.
- **A faster fetch had more of the origin in flight,** and broke the test of an agent's memory. A sender whose peer has stopped reading now gives its sent pages back, which saved more.
- **I expected handing frames over to be nearly free.** But it moves them between cores, and sixteen threads left a fifth of eight cores idle. So an intake now sends a chunk itself if one peer alone waits for it. In single runs that took 0.98 s a GB to 0.85.
- **An agent's first fetch lost 0.1 s,** because every stripe's thread read the native sources again to find the library.
- **Further connections and mappings** both slowed a saturated relay, as said above and in [fresh-pages](fresh-pages.md).

## BF16 on 16 cores

Over half of the cores were idle, because eight stripes have eight threads that receive, and those mostly send as well. Figures are from `bench.transfer.relay --gib 4 --fresh --cores 16 bf16`,
on a Xeon virtual machine of 32 cores whose load was between 14 and 30. Each is the median of three runs, with the range. Only the first two rows alternated.

| Relay | GB/s | s a GB | Busy cores | Chunks forwarded as they came |
|---|---|---|---|---|
| **8 stripes** | 3.3 (2.3-3.6) | 1.95 (1.88-2.12) | 6.4 | 94% |
| A busy stripe takes a connection for each core that falls to it | 2.8 (2.6-3.6) | 2.41 (2.36-2.60) | 6.8 | 41% |
| **8 stripes,** some minutes later | 4.1 (3.3-4.3) | 1.69 (1.66-1.79) | 6.9 | 92% |
| 16 stripes | 5.1 (5.0-5.1) | 2.34 (2.23-2.34) | 11.9 | 50% |
| 8 stripes, `--leaf` | 5.3 (5.1-5.7) | 1.22 (1.21-1.29) | 6.5 | |
| 16 stripes, `--leaf` | 6.1 (5.3-6.8) | 1.75 (1.50-1.99) | 10.7 | |

I expected twice the threads to give nearly twice the rate. The second row was committed and then taken back. Its chunks arrive out of order, and probably beyond the few that a sender is handed, so most are read back and packed again.
Sixteen stripes gain a quarter for 38% more processor time, and the planner would have to know every machine's cores, so that was not shipped either.

Threads alone cannot reach 12.5 GB/s here: that allows 1.28 s a GB with all sixteen cores busy. In a profile of the receiving threads, the largest cost was readying huge pages.
It was 1.4 times that of receiving or of hashing, and 1.8 times that of writing or of unpacking. Time spent waiting for a file's write lock was not measured.

## What is left

- A chunk of 2 MiB does not fit a core's own cache. Sealing and sending it in smaller records was not tried.
- A file takes one write at a time, so one file of small tmpfs pages takes about 2 GB/s.
- Stripes end unevenly, and the last tenth of a short fetch runs at a part of the rate.
