# Testing the promises under faults

## The problem

A test written beside the code shares its blind spots. So the promise list (`docs/promises.md`), the load, the faults and the checker
were written from the brief and the manual alone. The source was first opened afterwards, to find the lines that `sabotage.py` switches off
and to explain violations. A few faults were added later.

## Decisions

**Record first, judge later.** Clients, servers and faults append JSON lines; `tests/faults/checks` is a pure function of them. The same
checker then serves one machine and many, a failure can be judged again, and each check is tested on a made-up record (`test_checks.py`).

**No general linearizability search.** A start only moves forwards, so comparing each sighting with the first sighting of each distinct state
is enough, and judges 12,000 starts in seconds.

**Servers are the witnesses.** They hash their own files, and hold a `flock` for each GPU. A double booking is then seen by the kernel,
with no clock involved, and covers a child that outlives its parent.

**Damage is excused by identity and time, not by neighbourhood.** Each planted flip records the resulting hash. A wrong read is excused only if it has
that hash, is on that machine, and was planted after the start was last seen queued (or within 60 s before, for rot). The same hash on
another machine means that a peer accepted it.

| Fault | Tried | Kept |
|---|---|---|
| Lying peer | A hand-made peer would need the wire protocol | On tmpfs, a write to a page that was mapped by a read moves no time stamp, so a real agent serves wrong chunks in good faith |
| Full disk | A filler file counts against the agent's own cap | One tmpfs a node, shrunk by `remount`. `statvfs` then also gives disk use at one instant, where a walk can count an evicted file and its successor |
| Clock jump | libfaketime 0.9.10: with the monotonic clock left alone, `weightline fault` failed under it with EINVAL | A preloaded 40-line shim, `clock.c` |
| Power loss | `kill` keeps the page cache | `--hosts`: an ext4 image a node, stopped by `EXT4_IOC_SHUTDOWN` without a flush |
| Real partition | The lab's `cut` is enforced by the nodes themselves | `--hosts`: a wrong neighbour entry drops packets silently, one way or both |

## Every failure seen

All runs shared a 32-core machine with other work, at load averages from 30 to 580.

| Run | Reported | Cause | Outcome |
|---|---|---|---|
| Seeds 1 to 4 | `disk_over_cap`, up to 8,146,944 of 8,000,000 bytes in the samples read | Logs were charged by length: 303 files of 6,807 bytes took 827,392 bytes of blocks | Fixed: charged in blocks |
| Seed 4, `--only clock_jump` | `key_broken` x31: a retried key made a second set of starts | A leader that started two days ahead expired every key | Fixed: history ages by a monotonic clock that leaders hand on |
| The same | `start_lost` x5 | Eight days ahead, it deleted all ended starts | The same fix |
| The same | `no_convergence`: replicas stayed `stopping` for a minute | The end of a drain was the leader's wall time, compared with the agent's | Fixed: controllers use the median of their clocks |
| Seed 3 | `stream_broken` x1 | A stop answered `stopping`, which a `declare-dead` in the same batch overwrote before the commit | Fixed: answers show the batch's final form |
| Seed 11 | `running_unpinned` x1 | On a full disk the agent reported no copies for 5 s, under running servers | Fixed: pinned copies stay listed |
| Seed 8, `--hosts`, at `nice` 10 and load 400 to 580 | `slow_answer` x257; `no_convergence` after a power loss of all five controllers | The client itself stalled for seconds, and the lead changed 7 times in 55 s | Fixed: standbys back off. The seed was then run without `nice`, so the fix is unproven at that degree of starvation |
| Seeds 6, 16 and 8 (`--hosts`), at load 150 to 400 | `slow_answer` x1, x1 and x23: 503s after 10.0 to 12.9 s | A controller that knew it had no catalog still held each call for 6 s, which left too little slack when starved. The client's own stalls were up to 3.1 s | Fixed: 1 s once an outage outlasts a failover. The later runs met less load |

The suite was wrong in these cases. Only the first and the last changed a check, and both had an independent review.

| Run | Reported | Cause | Change |
|---|---|---|---|
| Seed 1, 30 s | `ended_without_cause` x1 | A launch was rightly refused on rot planted 8.7 s earlier; the check looked back 5 s | It looks back the documented 60 s for rot, and now excuses only `disk_error` |
| Seeds 2 and 3 | `ended_without_cause` x18 | After a pause, Python 3.11's `sigtimedwait` returns uninitialised memory instead of `None`, so the test's server exited | A wake-up pipe |
| Seed 12, slow links | `disk_over_cap` x2: 9.1 MB | Hashing an arriving file through a mapping allocated its holes, while evicted blocks were still being freed | It reads instead |
| Seed 8, `--hosts`, two runs | `wrong_bytes` x5 and x1: EIO within 0.15 s of a power loss | A server forked as the host was frozen, and read the stopped disk | Processes end before the disk does |
| The same two | The suite crashed on an empty file at the origin | Its own mending of the origin was unsynced, and a power loss followed | It syncs |
| Seed 8, `--hosts` | The suite crashed after 12 minutes | Most likely one host's power loss killed the `ip` command of another fault | One change at a time |
| Seed 8, `--hosts`, the first run | `launch_without_placement` x2 | The run ended early, before any client could see those starts | Judged only after the final listing; an unfinished run fails anyway |

Wrong guesses: that copying a paused agent's disk was harmless (its leases hold each reader for 45 s, so the suite now copies a killed one), and that
wall-clock jumps in a running process would be the dangerous ones. The damage came from processes that *started* with a wrong clock.

## Can the checker fail?

`python -m tests.faults.sabotage`, 60 s of faults on four machines each:

| Switched off | Reported, among others |
|---|---|
| Pin check | `pinned_copy_changed` x88, `wrong_bytes` x13 |
| Epoch guard | `gpu_booked_twice` x273, `went_backwards` x2, `start_lost` x1 |
| Chunk check | `wrong_bytes` x267 |
| Safe rejoin | `start_lost` x53, `version_lost` x9, `launched_twice` x3 |

The epoch guard was at first the weak one. Under plain pauses and cuts, three runs gave hundreds of violations, one, and none, because a deposed
leader seldom gets to commit. The fault `depose` freezes the leader but not its etcd until it has been replaced; with it, three runs of three caught it.

## Runs

With no violation, after the fixes above. Starts include refused ones; servers are those that were launched and read their files.

| Seed and options | Faults | Starts | Servers | Longest silence, s | Longest recovery, s |
|---|---|---|---|---|---|
| 8, `--hosts --controllers 5 --machines 6`, 1,230 s | 845 | 30,002 | 16,590 | 4.6 | 28 |
| 17, `--hosts --machines 5`, 600 s | 394 | 11,744 | 5,812 | 3.4 | 16 |
| 16, 600 s | 315 | 16,549 | 11,749 | 2.7 | 15 |
| 18, 480 s | 306 | 17,862 | 12,168 | 4.7 | 15 |
| 6, `--controllers 5 --machines 6`, 420 s | 252 | 12,301 | 7,009 | 4.6 | 27 |
| 3, the same, 240 s | 129 | 6,591 | 3,817 | 4.9 | 21 |
| 4, `--only clock_jump --machines 3`, 100 s | 36 | 2,428 | 1,272 | 0.8 | 6 |
| 11, 400 s | 159 | 8,321 | 6,228 | 3.3 | 13 |
| 12, `--link 500kB/s`, 300 s | 172 | 4,557 | 1,669 | 3.2 | 21 |

Adding a kind of fault changes a seed's draws. Seeds 6, 8 and 16 ran without `depose`, and 11 and 12 before it existed.

### The closing check

Commit 0843751, four new seeds side by side, each run once, with every kind of fault that its mode has. **No violation.**

| Seed and options | Faults | Starts | Servers | Longest silence, s | Longest recovery, s |
|---|---|---|---|---|---|
| 101, 690 s | 408 | 25,555 | 16,866 | 4.6 | 16 |
| 102, `--controllers 5 --machines 6`, 690 s | 341 | 17,130 | 9,480 | 3.6 | 28 |
| 103, `--hosts --machines 5`, 690 s | 459 | 12,549 | 6,734 | 4.2 | 18 |
| 104, `--machines 6 --link 500kB/s`, 400 s | 215 | 4,674 | 1,254 | 4.6 | 25 |
| In all | 1,423 | 59,908 | 34,334 | | |

One fix followed, c48f24f. Seed 105 ran on it for 180 s: 105 faults, 8,004 starts, 5,498 servers, no violation.

Judging a record that is still being written reports `running_without_server` for its last seconds, because the files are read at different times.

## Not covered

- Separate machines: none could be had for this suite. `--hosts` has real packet loss and loses unsynced writes, but one kernel and one clock.
  `load` and `witness.py` have run only against a cluster on loopback, without faults.
- Backup, restore, `accept-loss` and replacing a controller under this load; `tests/catalog` has its own.
- Files here are 0.3 to 1.5 MB. `--link 500kB/s` makes fetches last seconds, but nothing here tries large files or large fleets.
- Wrong clocks on most controllers at once.
- etcd reads the clock without libc, so it sees no jumps.
