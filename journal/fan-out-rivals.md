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
| libtorrent 2.1.1 | Unencrypted, under its own limiter, with a seed at the origin's rate. `high_performance_seed`, TCP only, mapped files, 128 KiB pieces, 12 random peers, super-seeding to 30, a request queue of 8, 10 ms ticks. No DHT, tracker or peer exchange |

Cells are the p99 of starts over the floor. "Shared" marks a machine under heavy other load.

## Results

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

## The choice

The trees ship. They start sooner, take less CPU, and send one copy into a rack where the swarm sends three or four.
The swarm's strength is that it cannot misjudge anyone. It lacks resuming, priorities and serving from whole copies, so its
300 lines are not a fair measure of what it would cost.
