# Rolls that keep their processes

## Problem

Every release restarted every server: 57 s to the first token of a compiled model, where a swap in place took 0.2 to 0.8 s.
A reload has to keep all that a roll promises, and adds two promises: no traffic between two releases, and no start that names the wrong one.

## Where it lives

A second state machine beside `Rollout` would have needed its own canaries, halts, silences and drains. Instead the census marks some old replicas as *moving*. Their places count as spoken for,
and all others are left to the ordinary roll. So every fall-back is the same act: a replica stops being a mover. The judge of ordinary rolls then holds reloading ones to the same invariants.

## Choices

| Question | Options | Chosen |
|---|---|---|
| The default `max_unavailable` is 0, and a turn takes a replica out | Treat it as 1; refuse; surge with the new release; surge with the good one | The last. The first breaks the limit, and takes a lone replica's deployment down. New-release helpers would need a record of which replicas they are |
| Does a turn drain? | A hook straight after the commit | It drains for `drain_s`, since a router's list is as old for a reload as for a stop. The leader wakes at its end, and not at the next sweep, which is up to 0.5 s later |
| Does the next turn wait the 3 s that prove a new replica? | | No, only `min_ready_s`. The budget is checked again at the end of each drain, so at the default a release has served 5 s before the second hook. The roll still counts as good only after 3 s |
| A release during a roll | Finish each roll first; skip to the newest | Skip. Turns go to those that reloaded longest ago, since in the order of ids the last replicas would never get one. Releases that come faster than a fetch and a drain reach nobody until they pause |
| Which report may change a start's version? | A count of reloads at the agent | Any report of orders later than the last change, which needs nothing of the agent. That follows servers after a restore, and ignores a standby's stale report |

## What went wrong

- A hook that always failed, for a release that starts well, had not finished a roll of 6 after 300 s: three failures halted it, a retry lifted the halt, and the hooks began again. `failed_loads` now hands the rest to restarts.
- A replica whose machine fell silent during its turn left the deployment with no reason. The simulation found that.
- The first serial was the generation shifted by 40 bits. Scripted agents have generation 1, and a real one overflows MessagePack.
- A machine with no free GPU kept no room ready, since no start could come. One whose server has reloaded now does. That alone gained nothing in the benchmark below (12.8 s before and after).

## Prestarts

The agent prestarts any queued start whose GPUs no process uses, so the orders needed nothing new. Placement takes the longer of the copy's time and the runtime's median prestart.
The toll on a fetch still favours a machine with the copy, so the first choice rarely changes. What changes is that a start no longer leaves a process that is half up for a copy that comes a little sooner.

## From publish to serving

`bench.release_roll` ran with 2 sites of 4 machines, 80 ms apart, with links and disks of 25 MB/s, on four cores of a host whose load was 60 to 190. So these show where the time goes, and little more.
Each time is from the save until every replica served.

| Case | Seconds | What it showed |
|---|---|---|
| 256 MiB, whole copies | 12.9 to 14.0 | The link needs 10.7 s for the plain bytes |
| A delta, when a reload waited for the write-back | 12.1 | The disk's rate was the limit, so the delta gained nothing |
| Once reloads took the copy before its write-back, as launches do | 4.4 to 5.6 | |
| `--in-memory` | 2.2 to 4.2 | In the best: 0.15 s to tell the sites, 0.65 s for the delta, 1.2 s to rebuild, 0.17 s for the hooks. A bare loop needs 0.42 s of these cores |
| No `retain`, on disks that hold just two releases, 3 machines a site | 45; whole copies 51 | Every holder must drop the same old release at once, so its custodians read it and the origin in front of the reload. [They now read ahead](custody.md#when-every-holder-will-evict-the-same-version) |
| 64 MiB on disks of 12.5 MB/s | 6.1 to 6.2 | 5.2 s was the write-back, since the backlog was just under 64 MiB. A disk whose rate is configured now needs only 8 MiB |
| 64 MiB, with memory for 2.4 releases | 2.0, then 3.9 | The last reload's private copy still counted against the memory, so every other reload waited for the disk. The keeper now says when it has freed one |
| 256 MiB after those changes, with `retain`, and tests on the same cores | 3.1, 5.9, 7.3; whole copies 12.6 to 13.4 | No gain here. What is left is mostly processor time |

In traced rolls of 256 MiB, telling the sites took 0.1 to 0.2 s, the delta 0.4 to 0.7 s, rebuilding 0.4 to 2.3 s, the private copy 0.6 to 2 s, and the hooks 0.1 to 0.5 s.
A delta of 155 kB took three and a half round trips. Alone, one private copy needs 0.05 s of a core from pages that were just freed, but took 0.53 s from [fresh ones](fresh-pages.md) on this virtual machine. `sendfile` and smaller pieces gained nothing.

The same for 1 TB over 100 sites is worked out here, not measured. It assumes 0.6% of the values changed, 10 Gbit/s into each site, and 16 cores a machine at the bare loop's 1.2 GB/s each.

| Stage | Seconds |
|---|---|
| `publish`, which uploads the whole release, at 100 Gbit/s | 80 |
| Telling the sites, and the trees' round trips | About 2 |
| A delta of 2.1 GB into every site, forwarded as it arrives | About 2 |
| Rebuilding and checking: on one machine; in 8 parts | 52; 6.5 |
| In place of those two: packed whole copies | 570 |

So publishing and the cores are the limits, and parts are the way to more cores.
