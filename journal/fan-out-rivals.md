# Rivals of the striped trees

## The question

Planned trees need a planner, a judge of slow machines and a repair scheme. A swarm needs none of them, so the trees have
to earn that code. `bench/compare.py` plays each design on the same bursts, caps and checks as `bench/fanout.py`:
transfer only, one process a machine, every file hashed again afterwards.

| Design | How it is built |
|---|---|
| Origin only | The shipped service, with every machine told to read the origin |
| Doubling | The shipped service. A whole copy feeds one machine at a time, and the origin feeds four. A slow source is replaced once nobody waits |
| Swarm | Our stream, caps and chunk checks. A regular graph of 8 neighbours in the rack and 2 outside, rarest first, news carried on replies, one copy brought in by 12 readers, and second requests at the end |
| libtorrent 2.1.1 | Unencrypted, under its own limiter, with a seed at the origin's rate. `high_performance_seed`, TCP only, mapped files, 128 KiB pieces, 12 random peers, 10 ms ticks, and the settings found [below](#showing-libtorrent-at-its-best). No DHT, tracker or peer exchange |

Cells are the p99 of starts over the floor. "Shared" marks a machine under heavy other load.

## First results

libtorrent was super-seeding in all of these, which cost it 10 s.

330 machines, 128 MiB, links of 6.25 MB/s, on a 32-core virtual machine that ran nothing else; one run each. In the runs
marked *, its host withheld an eighth to a fifth of the CPU, which hurts every design.

| Design | Clean | 5% slow | 5% killed | Three bursts | Copies from the origin | Copies into a rack | CPU-s |
|---|---|---|---|---|---|---|---|
| Trees | 1.04 (from [fan-out.md](fan-out.md)) | 1.27* | 1.10* | 1.46* | 1.00-1.02 | 1.0-1.4 | 382-720 |
| Swarm | 1.13 | 1.19* | cut off by the run's time limit | 1.43* | 1.00-1.17 | 2.4-3.9 | 583-633 |
| libtorrent | 1.71 | | 2.37 (shared) | 2.19 (shared) | 2.6, clean | | 768, clean |

On the shared machine libtorrent's clean case took 2.15, so deaths and overlap cost it little. The probes before the
design had it at 1.50, which this harness did not reproduce.

66 machines in 2 racks, 20 MB, links of 0.8 MB/s (shared, load 120-250 on 32 cores; one run each):

| Design | Clean | 5% slow | 5% killed | Three bursts (load 320-620) | Copies from the origin | Copies into a rack | CPU-s |
|---|---|---|---|---|---|---|---|
| Trees | 1.08 | 1.80, 1.86; see below | 1.11 | 2.46 | 1.00 | 1.0 | 29 |
| Swarm | 1.16 | 1.44, 1.62; then 1.20 | 1.20 | 1.83 | 1.01 | 2.9 | 40 |
| libtorrent | 1.70 | 1.71 | 1.73 | 1.69 | 2.4 | | 32 |

The last three columns are of the clean case. The column of three bursts mostly shows who suffers from a starved CPU.

Doubling and the origin would take minutes on the standard model, so they ran on 330 machines with a smaller one (shared; one run each):

| Design | Model, link | Clean | 5% slow | 5% killed | Three bursts | Copies from the origin, clean |
|---|---|---|---|---|---|---|
| Doubling | 5 MB, 1 MB/s | 9.2 | 7.6 | 10.4 | 7.9 | 22 |
| Origin only | 3 MB, 6.25 MB/s | 86 | | | | 335 |

Doubling needs at least 7 rounds here. The rest is the pause between rounds, which a 5 s floor exaggerates, and noise.

## Trying to make the swarm win

| Version | Result | Why |
|---|---|---|
| Every new piece wakes every idle neighbour | Never finished, with 10, 12 or 16 neighbours; about 800 CPU-s for half the model | Polling took the CPU, and a read of the origin that failed was not tried again |
| Idle neighbours pause for one round; reads are retried | 1.134 on the standard burst, 633 CPU-s | It holds the full link rate, but takes 2.4 s to get there: 3,300 handshakes, and few pieces to trade |
| A second reader stands in for a slow one, at a fixed time | 1.75, and 1.9 copies from the origin (load 540) | A late start set them all off |
| It stands in once it has 70% of the pieces | The slow case fell from 1.44-1.62 to 1.20 | Before, everyone waited 10 s for the pieces that one slow reader held |

## What it taught the trees

The swarm won the slow case at 66 machines. In that seed both stripes' roots were slow machines, so nobody had a fast
feed to compare with, the whole fleet looked slow, and the first verdict came after 10 s. The swarm needs no verdicts and ran
at full rate throughout. The planner was changed for it, and the same case then took 1.38 (load 560).

At 330 machines the swarm still wins the slow case, 1.19 against 1.27. The trees lose time until each verdict, and a swarm
never waits on a slow machine for more than a piece. With three bursts on a starved host the two tie at p99, and the swarm's
median is better (1.22 against 1.41).

## Showing libtorrent at its best

For a long time libtorrent stood at 1.50 to 1.71 here, and on real machines its seed sent nothing for the first 10 s. Its peer log
showed why. A super-seed should announce a first piece as soon as a peer connects, but 2.1.1 sends only HAVE_NONE. The first HAVE came
10.07 s later, and the peer asked for the piece at once. So every earlier figure for libtorrent holds 10 s of idling, which is
0.47 of the standard burst's floor, and our lead over it was mostly that pause. We had blamed its design for "a fixed lag of 8-10 s".

The standard burst, quiet, one run each, at `f12ba0e` with these settings changed. "Eager" is no piece suggestions, rarest first from the
first piece, and a request queue of 1 s.

| Seed | Other settings | p99 | Copies from the seed | CPU-s |
|---|---|---|---|---|
| Super-seeding to 30 | As before | 1.68, or 1.22 less the 10 s | 2.5 | 738 |
| Super-seeding to 100 | Eager (the host withheld an eighth of the CPU) | 1.72 | 3.4 | 728 |
| Ordinary, to 30 | | 1.31; some spare machines never finished | 4.9 | 786 |
| Ordinary, to 8 | | Most never finished | 5.0 | 797 |
| Ordinary, to 12 | Accepts 8 requests from a peer | 1.55; some spare machines never finished | 4.3 | 925 |
| The same | Eager | 1.21 | 4.8 | 778 |
| The same | Eager, 6 peers | 1.23 | 4.9 | 704 |
| The same | Eager, 4 peers, 64 KiB pieces (CPU withheld, as above) | 1.34 | 4.4 | 612 |
| The same | Eager, 32 KiB pieces | 1.27 | 4.4 | 827 |
| The same | Eager, 256 KiB pieces | Over 1% never finished | 4.7 | 772 |
| **The same** | **Eager, send buffers of 128 KiB in place of 3 MiB** | **1.20** | 4.7 | 747 |

The last row is what `bench/` now uses. Short buffers also brought the p99 of all healthy machines from 1.51 to 1.35. We think
that news of a piece queues behind data, and that this caused the stalls too; we did not trace one. Connecting a super-seed 10 s before
the clock starts would give about the same time with half the seed's traffic, but no real burst gives that warning.

## Three runs a cell

0.3.0's `docs/performance.md` has every run. The ranges, quiet, at `64f2292`:

| Design | Clean | 5% slow | 5% killed | Three bursts | CPU-s, clean |
|---|---|---|---|---|---|
| Trees | 1.03-1.08 | 1.23-1.30 | 1.06-1.10 | 1.03-1.07 | 341-657 |
| Swarm | 1.11-1.13 | 1.11-1.17 | 1.11-1.13 | 1.35-1.37, and over 2.2 on a starved host | 478-569 |
| libtorrent | 1.19-1.20 | Over 2.2 | 1.20-1.22 | 1.62-1.66 | 746-759 |

- The slow column was the harness's doing. It drew the receivers' order and the slow machines from one random sequence, so the first sixteen
  receivers were the slow ones, and libtorrent's seed talked only to them. With random peers it took 1.22, and 1.17 three times on 110
  machines. The trees had slow machines at their tops for the same reason; from request to server, they take 1.09 to 1.11.
  Run again with the flaw mended (`a3db5df`, three seeds), the trees took 1.05-1.07, the swarm 1.06-1.07 and libtorrent 1.21-1.22. So the swarm wins only
  when the slow machines happen to be at the top of the trees.
- With three bursts libtorrent's seed is the limit: it sends each model twice, which takes 1.5 floors at the origin's rate.
- On `thousand` libtorrent did not finish in two floors, with buffers of 25 KB. With at least a piece, and no dropping of idle peers, 200
  machines took 1.32. The full size was not run again.

## The choice

The trees ship. They win the clean, the killed and the overlapping cases, and send about one copy into a rack where the swarm sends two
to four.
The swarm's strength is that it cannot misjudge anyone. It lacks resuming, priorities and serving from whole copies, so its
300 lines are not a fair measure of what it would cost.
