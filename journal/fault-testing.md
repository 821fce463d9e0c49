# Testing the promises under faults

## The problem

A test written beside the code shares its blind spots. So the promise list (`docs/promises.md`), the load, the faults and the checker
were written from the requirements and the manual alone. The source was first opened afterwards, to find the lines that `sabotage.py` switches off
and to explain violations. A few faults were added later.

## Decisions

**Record first, judge later.** Clients, servers and faults append JSON lines; `tests/support/faults/checks` is a pure function of them. The same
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
| Stalled disk | Not tried: a cgroup's cap on I/O, which needs a change to the host | `--hosts`: `fsfreeze` on the node's image, which blocks etcd's writes too |
| Lossy link | `netem` is not in this kernel | `--hosts`: `tbf` with a 16 kB queue |

**After a restore, excuse starts and not minutes.** `restore` and `accept-loss` give up promise 3, so the easy course is to judge nothing near them.
Instead a start is in doubt only if it was live between the backup and the new generation, and only the checks on order spare it. It must still be
launched once, on the right bytes, and on GPUs that no other server uses. Six further starts, which no client stops, show whether servers are adopted.

**A host's clock can be set only if the record has its own.** Servers and witnesses note the monotonic clock plus an offset that is saved once a boot.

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
| Seed 8, `--hosts`, at `nice` 10 and load 400 to 580 | `slow_answer` x257; `no_convergence` after a power loss of all five controllers | The client itself stalled for seconds, and the lead changed 7 times in 55 s | Fixed: standbys back off. See [Starvation](#starvation) for how far that holds |
| Seeds 6, 16 and 8 (`--hosts`), at load 150 to 400 | `slow_answer` x1, x1 and x23: 503s after 10.0 to 12.9 s | A controller that knew it had no catalog still held each call for 6 s, which left too little slack when starved. The client's own stalls were up to 3.1 s | Fixed: 1 s once an outage outlasts a failover. |
| Seed 202, `--hosts`, the first run with clock jumps on a cluster made by `init` | `no_convergence`: a controller stayed `down` | It started eight days ahead and signed itself a certificate that was not yet valid once the clock was right. The lab's nodes never renew, so its clock jumps had missed this | Fixed: certificates are valid from a year back, and are renewed when the clock is set |
| Seed 204, `--hosts`, replacing controllers | `no_convergence`: a machine stayed `dead` | All three controllers were replaced within a minute, and the machine then lost its store, which held the only current list of them. Its renewals had already been failing on the old list | Fixed: the list is kept with the credentials |
| Seed 206, full disks and crashes | `disk_over_cap` x2: up to 9,396,224 bytes | The traceback of a write that found no space kept a deleted file open | Fixed: it is closed when the fetch ends |
| Seed 8, `--hosts`, 18 busy loops a core | `slow_answer` x2: 10.3 and 11.7 s | A controller woke from a 14 s pause, stood still for 3.5 s more, and only then began to count its 8 s | Fixed: recent stand-stills count against the deadline |
| The same, 15 loops a core, at `nice` 5 | `slow_answer` x15: 503s after 10.1 to 11.6 s | Many short stand-stills left the 8 s deadline too little slack | The deadline is now 6 s, and controllers take priority; see [Starvation](#starvation) |
| Seed 212, `--hosts --disasters` | `no_convergence`: `restore` was refused for good | After a replacement, controllers that lost their data went back to the members in their configuration, and waited for the replaced one | Fixed: the members are kept with the credentials |
| Seed 212 again | `stop_ignored` x20: 200, with the state `running` | Stops were under way across a `restore`, whose catalog lacked their starts | Fixed: 503. We first loosened the check, since a restore gives up promise 3, and then took that back |
| The same, and seed 215 | `gpu_booked_twice` x1 and x3, for about 20 ms in the event stream | Just after a restore, a stale record or a late adoption shared a GPU with another start. No two servers shared one | Fixed: see [adoption after a restore](adoption-after-restore.md). In 0.2.0 the check spared starts in doubt for 20 s; it is strict again |
| Seed 405, `--hosts --disasters`, baa1fa0 | `version_lost` x5 | A version that was published and purged after the backup was not recovered | Fixed: see [adoption after a restore](adoption-after-restore.md) |
| Seed 408, `--overlaps`, 0390bba | `disk_over_cap` x1 | An agent restarted on a shrunken file system and lowered its cap, which was shown beside its predecessor's use. The cap also stayed low for good | Fixed: old reports are not shown, and the cap rises again |
| Seed 8, `--busy 15 --nice 10`, f41ba67 | `no_convergence` | Restarted controllers did their imports before they raised their priority | Fixed; see [Starvation](#starvation) for the runs that still fail |

The suite was wrong in these cases. Only the first and the last three changed a check, and each had an independent review.

| Run | Reported | Cause | Change |
|---|---|---|---|
| Seed 1, 30 s | `ended_without_cause` x1 | A launch was rightly refused on rot planted 8.7 s earlier; the check looked back 5 s | It looks back the documented 60 s for rot, and now excuses only `disk_error` |
| Seeds 2 and 3 | `ended_without_cause` x18 | After a pause, Python 3.11's `sigtimedwait` returns uninitialised memory instead of `None`, so the test's server exited | A wake-up pipe |
| Seed 12, slow links | `disk_over_cap` x2: 9.1 MB | Hashing an arriving file through a mapping allocated its holes, while evicted blocks were still being freed | It reads instead |
| Seed 8, `--hosts`, two runs | `wrong_bytes` x5 and x1: EIO within 0.15 s of a power loss | A server forked as the host was frozen, and read the stopped disk | Processes end before the disk does |
| The same two | The suite crashed on an empty file at the origin | Its own mending of the origin was unsynced, and a power loss followed | It syncs |
| Seed 8, `--hosts` | The suite crashed after 12 minutes | Most likely one host's power loss killed the `ip` command of another fault | One change at a time |
| Seed 8, `--hosts`, the first run | `launch_without_placement` x2 | The run ended early, before any client could see those starts | Judged only after the final listing; an unfinished run fails anyway |
| Seed 207, `--disasters` | `cordon_ignored` x19 | An uncordon that was still being retried landed after a later cordon | It may land until it is answered |
| The same | `ended_without_cause` x2 | A drain's stop was carried out and then lost by `accept-loss`, so the exit looked unasked | Excused as a client's lost stop is |

Wrong guesses: that copying a paused agent's disk was harmless (its leases hold each reader for 45 s, so the suite now copies a killed one), and that
wall-clock jumps in a running process would be the dangerous ones. The damage came from processes that *started* with a wrong clock.

## The excuses were wider than the manual

Clean runs say little if a fault of 0.1 s excuses anything near it, and with a fault every few seconds on each machine, most things are near one.
So each excuse was compared with the sentence of the manual that grants it.

| Check | Was excused by | Is now excused by |
|---|---|---|
| `ended_without_cause`, `lost` | Any fault on the machine, also a full disk or a wrong clock | A silence that can have lasted `dead_after_s`, or an operator's word |
| The same, `failed` after running | A restart up to 5 s before the request | A restart after the launch |
| The same, a queued start | Anything | `stopped`: a request. Other ends go to `false_reason` |
| `slow_answer` | A pause of any length, or a wrong clock | The seconds for which it was paused |
| `running_unpinned` | Damage to any file of the machine, even later | Earlier damage, unless the server's next read shows that its own files were spared |
| `server_dropped` | Any fault on the machine since the launch | Silence during the adoption, a restart, a drain, or being declared dead |
| `gpu_booked_twice` | A restore, for 20 s; queued starts were not counted | Nothing |

Three kinds of wrong behaviour would have passed altogether:

- A catalog that closed for a minority's fault, because "503" counted as a reason. Now `needless_outage`.
- A start that stayed `placed` for ever, because its client stops it after 25 s. Now `stuck_start`.
- A repair beneath a running server, because the right bytes were never wrong. Now part of `pinned_copy_changed`.

An agent that exited by itself was also started again by its next fault, unseen. And no node ever had two faults at once; `--overlaps` adds that.
None of this found a fault in the product on the first records that it judged, 0.2.0's among them. Two of the new rules were wrong at first:

| Run | Reported | Cause | Change |
|---|---|---|---|
| Seed 401, `--disasters` | `stuck_start` x1 | A lost write took a start from `stopping` back to `running`, and the check timed both stops as one | It times each stay in a state |
| Seed 8, `--busy 15 --nice 5` | `ended_without_cause` x7 | The rule gave an agent 5 s to start; starved, one took 23 s | Silence lasts until the machine's next launch |

## Can the checker fail?

`python -m tests.support.faults.sabotage`, 60 s of faults on four machines each:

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

### Replacement, restore and upgrade

Each failed seed was run again only after its fix, and seed 207's record was judged again after the checks were corrected.

| Seed and options | Commit | Faults | Starts | Servers | Procedures | Violations |
|---|---|---|---|---|---|---|
| 201, `--disasters`, with crashes only, 90 s | cdcedbc | 45 | 2,680 | 721 | 4 restores, 2 losses accepted | 0 |
| 202, `--hosts`, the new faults only, 90 s | cdcedbc | 44 | 2,329 | 1,402 | | **1** |
| 203, `--upgrade-from` 0.1.0, 110 s | cdcedbc | 79 | 2,620 | 1,339 | All 8 nodes upgraded | 0 |
| 204, `--hosts`, five kinds, 170 s | 570f1a9 | 128 | 4,257 | 2,000 | 6 replacements | **1** |
| 205, `--hosts --controllers 5 --disasters`, six kinds, 170 s | 570f1a9 | 79 | 2,908 | 772 | 4 restores, 5 losses accepted | 0 |
| 206, four kinds, 170 s | 570f1a9 | 107 | 4,296 | 2,476 | | **2** |
| 202 again | 50891bd | 58 | 2,500 | 1,531 | 5 replacements | 0 |
| 204 again | 50891bd | 129 | 5,117 | 2,745 | 6 replacements | 0 |
| 206 again | 50891bd | 111 | 4,743 | 2,732 | | 0 |
| 207, `--hosts --controllers 5 --disasters`, 170 s | 50891bd | 92 | 3,621 | 1,401 | 1 restore, 3 losses accepted | **21**, all the suite's own |
| 211, `--machines 6`, 420 s | 4c3b0f7 | 282 | 14,300 | 8,796 | | 0 |
| 212, `--hosts --controllers 5 --disasters`, 420 s | 4c3b0f7 | 210 | 5,250 | 2,580 | 2 restores, 3 losses accepted, 1 replacement | **1** |
| 213, `--upgrade-from` 0.1.0, 420 s | 4c3b0f7 | 287 | 8,282 | 4,488 | All 8 nodes upgraded | 0 |
| 214, `--machines 6 --link 500kB/s`, 420 s | 4c3b0f7 | 258 | 5,238 | 1,408 | | 0 |
| 212 again | f6afa2e | 273 | 8,012 | 4,417 | 6 restores, 5 losses accepted, 1 replacement | **21** |
| 215, `--hosts --disasters`, six kinds, 330 s | f6afa2e | 198 | 8,291 | 5,380 | 3 restores, 7 losses accepted, 1 replacement | **3** |
| 216, `--hosts`, seven kinds, 400 s | f6afa2e | 280 | 6,544 | 3,070 | 5 replacements | 0 |
| 212 again | a3db5df | 272 | 7,532 | 4,002 | 6 restores, 5 losses accepted, 1 replacement | 0 |
| 215 again | a3db5df | 195 | 7,037 | 4,428 | 2 restores, 6 losses accepted, 1 replacement | 0 |

Runs have four machines unless they say otherwise. The kinds, each given with `--only`: seed 202 `replace stall_disk bad_link clock_jump`; 204 `replace stall_disk bad_link crash wipe`;
206 `crash kill_child clock_jump full_disk`; 215 `replace restore accept_loss wipe old_disk clock_jump`; 216 `replace lose_a_write old_disk wipe kill_all cut crash`.

### The second closing check

New seeds, each run once, up to five side by side on 11 cores. **No violation.** a3db5df differs from 28939ef by the fix for stops across a restore.

| Seed and options | Commit | Faults | Starts | Servers | Longest silence, s | Longest recovery, s |
|---|---|---|---|---|---|---|
| 301, `--hosts --controllers 5 --machines 6`, 1,230 s; 9 replacements | 28939ef | 750 | 32,282 | 19,453 | 3.5 | 27 |
| 302, 900 s | 28939ef | 602 | 34,595 | 24,429 | 4.5 | 15 |
| 303, `--hosts --machines 4 --disasters`, 500 s; 3 restores, 6 losses accepted, 1 replacement | 28939ef | 325 | 8,118 | 3,823 | 4.0 | 23 |
| 304, `--machines 4 --upgrade-from` 0.1.0, 400 s; 8 upgrades, 4 replacements | 28939ef | 255 | 7,434 | 3,493 | 4.3 | 15 |
| 305, `--machines 6 --link 500kB/s`, 400 s | 28939ef | 240 | 4,879 | 1,199 | 4.5 | 23 |
| 306, `--machines 4`, pauses, cuts and kills only, on Debian's etcd 3.4.23, 400 s | 28939ef | 238 | 9,033 | 4,180 | 4.9 | 9 |
| 307, 450 s | a3db5df | 304 | 18,375 | 12,533 | 4.7 | 14 |
| 308, `--hosts --machines 4 --disasters`, 420 s; 3 restores, 6 losses accepted | a3db5df | 258 | 6,955 | 3,573 | 6.1 | 25 |
| In all | | 2,972 | 121,671 | 72,683 | | |

On 28939ef the suite again reported each safeguard that was switched off: `pinned_copy_changed` x92, `gpu_booked_twice` x122, `wrong_bytes` x337 and `start_lost` x72.

### The third closing check

All were judged with the narrower excuses. Seeds 212 and 215 are those that had shown a GPU booked twice.

| Seed and options | Commit | Faults | Of those, during a fetch | Starts | Servers | Violations |
|---|---|---|---|---|---|---|
| 401, `--hosts --disasters --machines 4 --link 500kB/s`, 420 s | 7bf008f | 229 | 111 | 3,525 | 927 | 0 |
| 402, `--machines 6`, 170 s | 7bf008f | 107 | 36 | 4,589 | 2,836 | 0 |
| 403, `--hosts --disasters --overlaps --machines 4`, 240 s | a169bca | 219 | 90 | 5,796 | 2,721 | 0 |
| 404, `--overlaps --machines 6`, 170 s | a169bca | 139 | 60 | 7,058 | 4,440 | 0 |
| 405, `--upgrade-from` 0.2.0 `--overlaps --controllers 5 --machines 4 --link 500kB/s`, 420 s | f71296a | 314 | 164 | 4,087 | 829 | 0 |
| 212 again | 873b186 | 266 | 98 | 7,523 | 3,790 | 0 |
| 215 again | f41ba67 | 197 | 93 | 7,521 | 4,695 | 0 |
| 408, `--overlaps --machines 16 --link 500kB/s`, 300 s | 0390bba | 215 | 136 | 11,082 | 5,342 | **1** |
| 408 again, after the fix | 3874144 | 222 | 126 | 10,820 | 4,885 | 0 |
| 409, `--hosts --disasters --overlaps --controllers 5 --link 500kB/s`, 400 s | 5110272 | 316 | 182 | 6,581 | 2,203 | 0 |
| 410, `--hosts --overlaps --machines 10 --link 1MB/s`, on etcd 3.5.30, 420 s | 0e63494 | 360 | 195 | 12,112 | 6,026 | 0 |
| 411, `--disasters --overlaps --machines 12 --link 300kB/s`, 420 s | 7592d52 | 298 | 162 | 8,313 | 3,069 | 0 |
| 412, `--upgrade-from` 0.2.0 `--disasters --link 500kB/s`, 360 s | b121f87 | 219 | 110 | 6,550 | 2,520 | 0 |
| 413, `--hosts --overlaps --machines 10 --link 500kB/s`, 360 s | daf85b9 | 305 | 174 | 6,867 | 1,924 | 0 |
| 501, `--hosts --disasters --overlaps --controllers 5 --machines 6`, 420 s | bd61b81 | 319 | 141 | 9,914 | 6,226 | 0 |
| 502, `--overlaps --machines 10 --link 500kB/s`, 400 s | bd61b81 | 288 | 174 | 8,372 | 3,065 | 0 |
| 503, `--machines 6`, 480 s | 4bfba1d | 277 | 108 | 12,292 | 7,300 | 0 |
| 504, `--hosts --disasters --overlaps --machines 6 --link 1MB/s`, 480 s | 4bfba1d | 334 | 174 | 6,681 | 2,569 | 0 |
| 505, `--upgrade-from` 0.2.0 `--controllers 5 --machines 5`, 480 s | 4bfba1d | 290 | 96 | 7,371 | 3,675 | 0 |

**The last three are on the final code: 901 faults and 26,344 starts, no violation.** On it the suite again reported each safeguard that was switched off:
`pinned_copy_changed` x95, `gpu_booked_twice` x388, `wrong_bytes` x315 and `start_lost` x84. The simulation passed 10,000 new seeds (from 200,000; 169,065 faults)
on bd61b81, which lacks one change to reading buckets, and 2,000 more on the final code.

### Starvation

Seed 8, `--hosts --controllers 5 --machines 6`, on 11 cores that it shared with nothing but `while :; do :; done` loops, which began with the load.
The first failures came at 9 to 18 runnable processes a core.

| Loops a core | The suite's `nice` | Code | Faults | Starts | Terms of leadership | The client's longest stall, s | Result |
|---|---|---|---|---|---|---|---|
| 15 | 0 | 0.1.0 | 140 | 2,664 | 9 | 3.2 | Clean, 240 s |
| 18 | 0 | Before the deadline's fix | 158 | 2,986 | 7 | 1.9 | **`slow_answer` x2**, 330 s |
| 18 | 0 | 50891bd | 175 | 4,537 | 10 | 2.2 | Clean, 330 s, with a power loss of all five controllers |
| 15 | 5 | 4c3b0f7 | 72 | 1,259 | 10 | 1.8 | **`slow_answer` x15** in 6,628 calls, 180 s |
| 15 | 5 | a3db5df, with the 6 s deadline | 72 | 1,210 | 10 | 5.6 | **`slow_answer` x18** in 7,775 calls, 180 s |
| 15 | 10 | 0.1.0 | | | 38 in 6 minutes | 14.8 | **Did not finish** in 480 s |

At `nice` 5 the cluster converges and nothing is wrong but late answers. In the second run they took 10.1 to 12.6 s; the client itself stood still for 6.5 s or more
during 17 of them, and for 2.8 s during the other. So that run shows neither that the shorter deadline is enough nor that it is not.

At `nice` 10, as in the first failure, a thread gets about 0.7% of a core. The client stood still for 378 s of about 380, so it could neither time an answer nor finish a fault on a
controller; 592 of its 854 calls got no answer. The lead still changed every ten seconds or so. **The 10 s promise does not hold there, and neither does a steady leader.**

Controllers [have since changed](starvation.md): they raise their priority, and do not count their own waits for a core against others.
Since a client that stands still can time nothing, `--busy` starves the nodes alone. The faults and limits are the same, and the client sends more.
We kept running the original form too. All these runs have 15 loops a core on 11 cores, for 180 s.

| Who is at that `nice` | `nice` | Controllers may take priority | Commit | Faults | Starts | Servers | Result |
|---|---|---|---|---|---|---|---|
| The whole suite | 5 | Yes | 0e63494 | 71 | 1,910 | 421 | Clean |
| The whole suite | 5 | Yes | 4bfba1d | 34 | 1,170 | 304 | **`slow_answer` x19**, 10.2 to 12.0 s |
| The whole suite | 10 | Yes | daf85b9 | 10 | 755 | 58 | **`slow_answer` x226, `no_convergence`** |
| The nodes | 5 | Yes | 873b186 | 110 | 2,308 | 292 | Clean, once the rule for a starved agent's start was mended |
| The nodes | 5 | Yes | 4bfba1d | 119 | 2,249 | 88 | Clean |
| The nodes | 10 | Yes | f41ba67 | 36 | 282 | 0 | **`no_convergence`** |
| The nodes | 10 | Yes | 3874144, with that fixed | 114 | 2,843 | 31 | Clean |
| The nodes | 5 | No | 0e63494 | 108 | 886 | 304 | **`slow_answer` x16**, 10.1 to 10.8 s |
| The nodes | 5 | No | daf85b9 | 49 | 149 | 54 | **`slow_answer` x903, `no_convergence`** |

- In each of those 19 late calls the client itself stood still for all but 0.5 s or less. So the original form says little about the product, whether it passes or fails.
- With the whole suite at `nice` 10 the client stood still for 254 of 336 s. The controllers' logs show all five voting 43 s after their restart, which the client failed to see in 90 s.
- At `nice` 10 the promises hold, but little runs: agents take no priority, and launched 31 servers for 2,843 starts.
- **Without priority the product fails.** In the last run a restarted controller answered no call for 70 s and kept the catalog closed. We suspect that callers who
  timed out and came back took all its time in handshakes. No run gave a wrong answer.

For 0.9.0, seed 8 ran for 90 s with six machines on four shared cores, with `--busy 15 --nice 5`. One run each, and **all three fail.**

| Source | Longest wait of a client | Reopenings | Longest crawl | Violations |
|---|---|---|---|---|
| 0.9.0 with no bytecode, beside other tests, by mistake | 38.7 s | 33.2 s | 15.5 s | `no_answer` x2, `slow_return` x2, `slow_fetch` |
| 0.9.0 | 21.9 s | 17.9 and 13.0 s | 21.1 s | `slow_return` x2, `slow_fetch` x5 |
| 0.8.0, with its own suite | 22.3 s | 18.2 and 12.2 s | 14.8 s | `slow_return`, `last_copy_lost` |

So the slow return is no regression. A controller uses 0.15 s of processor time before it raises its priority, which is about 7 s on its fiftieth of a core.
Agents keep that share. Whether their fetches stall longer than in 0.8.0 is not known. No run offered a silent machine's servers.

Judging a record that is still being written reports `running_without_server` for its last seconds, because the files are read at different times.

### Separate machines

Commit 7bf008f, seed 301, `host` and `load` on 13 virtual machines: three controllers of one core each, an origin, eight agents and the client.
From outside came power losses (all controllers at once five times, all agents twice), partitions (one-way and three-way too), freezes,
disks held to 30 to 50 operations a second, and packets lost, delayed and reordered. **532 faults in 23 minutes, 36,086 starts, 22,871 servers, no violation,**
by 0.2.0's checks and by the narrower ones. Slow disks and bad links are not noted in the record, so they excuse nothing and are not in the count.

| Doubt | Finding |
|---|---|
| Did the faults bite? | With the notes of faults removed, the same record gives 843 violations. Servers saw 92 of 189 flipped bytes, 95 starts were lost to silence, and the lead was taken 36 times |
| Do the witnesses excuse too much? | Each machine could have been dead for 6% to 21% of the run |
| Did the clocks agree? | Within 0.06 s, from the order of launches and answers |
| Why 36,340 answers of 503? | **No write was taken for 441 of 1,367 s**, at most 43 s on end. Each host drew its own faults, so two of three controllers were often out or still returning. With a voting majority the longest outage was 2.0 s |
| What was thin? | One old and five empty controller disks; no changed origin and no lying peer |

A return is slow on such disks: once 16 s passed between the last noted fault and the first write. A disk that is full for 0.1 s is enough to end etcd,
and so counts as a restart. Both are reasons for five controllers.

The logs' "promise is damaged" is the suite's doing, here and under `--hosts`: it copies an old disk without syncing, and a later power loss empties files of the copy.

## Slow nodes, and faults that come with age

0.3.0 passed this suite and still hung when one controller was slow. The suite had only faults that end cleanly, timed only writes, and never called
through the Python client, on whose failover and back-off two of the promised times rest.

| Fault | Not chosen | Kept |
|---|---|---|
| Delay | `netem` is not in this kernel. A relay on every link would cost processor time in every run | For the fault's length only, the host's cable is led through `wirefilter` |
| Slow disk | A cgroup's cap changes the real machine | The image is frozen for 99% of each half second. Reads stay fast |
| Trickle | A slow link also slows heartbeats, so the machine looks ill and is avoided | After a drawn number of served bytes, only packets from the ports that serve weights go to a 3 kB/s queue |
| Clone | A copy under another path used its original's store, whose path is saved in the configuration | Its own address and process ids, with the copy mounted over the same path. It is restarted as its unit would |
| Full catalog | Filling 8 GiB | A `sitecustomize` cuts the quota. Ended starts may then expire, and no other check is relaxed |

A raw call to a delayed controller crosses the delayed link, so it says nothing about the 3 s. That time is judged on calls to the other controllers, where a
run of 503s counts as one wait, and on calls through the Python client.

**Three new checks were blind at first, and the sabotages showed it.**

| Safeguard switched off | Why it was missed | Change |
|---|---|---|
| Health checks | A server noted that it was ill only when it was probed | It notes that on a timer |
| Leaving a slow leader | Faults were aimed at the scheduler's leader and seldom hit etcd's, and a sudden delay may itself start an election | Half aim at etcd's leader, and most delays creep in. The sabotage now turns off all detection of slowness. It was caught by one call in 150 s, which is thin |
| Leaving a slow source | The origin had a fault nearly all the time, which excuses a slow fetch | A peer's trickle or firewall takes turns with the origin's faults. **It was missed twice more,** with crawls of 5.5 s and, with the time-out for silence off too, 7.6 s. Probably the planner then moves the receiver. That sabotage is not kept, so `slow_fetch` has fired only on made-up records |

The other ten were caught at once. All runs shared 32 cores with other work, at load averages of 15 to 150.

| Seed and options | Faults | Starts | Result |
|---|---|---|---|
| 101, the earlier suite | 72 | 2,255 | **`no_convergence`.** `verify` now reads the origin, and 14 hedged tries at once each outlasted their 12 s. The suite now runs the command once, within the same 90 s, and overlapping calls share a pass |
| 102, the earlier suite, `--hosts --disasters` | 69 | 1,616 | Clean |
| 111 | 17 | 1,006 | Clean |
| 112, 113 and 1 | | | The suite's own mistakes: the clone's path, a rule's syntax, and taking 413 for no answer |
| 114, `--quota-mb 64 --crowd 200`, new kinds only | 15 | 3,228 | Clean |
| 115, five controllers, slow kinds only | 29 | 2,891 | Clean; the longest of 3,500 waits was 1.1 s |
| 116, clones, restores and a damaged origin | 23 | 3,445 | **A restore undid a purge,** and the version was then reported as damaged. Fixed. The suite also failed to restart a refused agent, and took an ill server's end for a dropped one |
| 117, the same | 26 | 4,777 | **A restore whose controller crashed was sent again,** and the answer advised discarding the generation that it had just made. Fixed |
| 121, `--hosts --overlaps --controllers 5 --crowd 200` | 135 | 6,614 | Clean. A client waited at most 9.6 s after a fault, and the catalog reopened within 5.0 s |
| 131, `--upgrade-from` 0.3.0 | 112 | 2,651 | Clean |
| 141, `--quota-mb 64 --overlaps` | 175 | 6,169 | Clean |
| 151, five controllers, slow kinds only | 45 | 3,720 | **`slow_minority`:** a stop on a well controller took 3.3 s while the scheduler's leader lost 10% of its packets, and kept the lead |
| 152, `loss` and `delay` only | 39 | 3,761 | Clean; the longest of 3,199 waits was 1.5 s |
| 161, `--hosts --disasters` | 84 | 4,896 | **`purge_undone`:** `accept-loss` undid a retirement and a purge that the survivor had never seen |
| 171, `--overlaps` | 141 | 4,485 | Clean |
| 181, `accept_loss` only, which now always loses a retirement | 2 | 908 | **`retirement_ignored`,** the same fault. Clean after its fix |
| 191, `--hosts` | 50 | 2,381 | Clean |

### Slow nodes on separate machines

Commit a7a98e4 with etcd 3.4.16, on 23 virtual machines with packets of 1,500 bytes. Two clusters ran side by side, once each, under `host` and `load` for 22 minutes.
Controllers and agents had two cores. **The run was not clean: it found two faults in the product.** No server read a wrong byte, and no decision was lost or doubled.

From outside came delay of 100 ms to 2 s, loss of 2 to 30%, links of 1 to 10 Mbit/s, disks of 10 to 20 operations or 4 to 8 MiB a second, trickles, firewalls, freezes,
partitions (one-way and three-way too) and power losses, five of them of all controllers. Controllers had `host`'s own faults for half of the run only, so that a slow minority could be timed in the other half.
For the second cluster the load's file sizes were raised, so that servers could start before a write-back.

| | Seed 7101 | Seed 7202 |
|---|---|---|
| Controllers, agents, and clients in the crowd | 5, 6, 400 | 3, 5, 50 |
| Versions | 0.6 to 3 MB | 3 to 88 MB |
| Faults, starts, servers | 393, 39,177, 20,899 | 291, 34,180, 15,433 |
| Bytes on the link for each byte fetched, packed and plain together | 0.93 | 0.92 |
| Longest wait beside a slow minority (3 s allowed), and calls timed | 2.8 s, 104,393 | 1.2 s, 13,917 |
| Longest silence of a start (10 s allowed) | 4.6 s | 4.1 s |
| From the last controller's boot to the first read (the aim is 5 s), by minutes of load | **7.7 s** at 3, **12.7 s** at 10, **39.5 s** at 18 | **10.4 s** at 10, **20.3 s** at 21 |
| Longest wait of a Python client after a fault (15 s allowed) | **36.9 s** | **19.1 s** |
| Violations of three checks with the notes of faults removed | 429 | 105 |

| Reported | Cause |
|---|---|
| **`slow_return` x853** | The product. A founder checks every key before it invites anyone. The range that follows `purged/` was given that kind's page of 32 keys, and it holds every request's key. etcd counts all remaining keys for each page, so the time grows with their square. On a live replica, 110,000 keys took 17.9 s, and 1.7 s with full pages. Runs of a few minutes have too few keys to show it. Fixed in a726c82 |
| **`unwell_offered` x1** | The product. A restarted agent said nothing of an adopted server until a probe had timed out, so a hung one was offered again. Fixed in 309aff6 |
| `running_unpinned` x13 | Each was a copy of 88 MB on a slow disk, within 3 s of its launch. The manual then allowed a pin to be unlisted before the write-back, but the check did not. Since 4f967e1 such pins are listed |
| `ended_without_cause` x1 | The suite. The client saw a keeper's death 30 ms before the time at which the keeper's host, by its own clock, killed it. This rule allows nothing for clocks. It was left as it is |

No fix has been run on separate machines. Joins took 2.5 to 3.6 s each at the end, so full pages alone should leave five controllers about 13 s, close to the 15 s.

The witnesses do not note a partition between the origin and its agents, so one of 15 s showed as a crawl of 14.8 s. The line "longest reopening" is 0 for such runs, because each host's
power loss is a fault of its own; the times above come from the witnesses' boots. The final `verify` and the comparison of disks with the catalog run only on one machine.

### A second reading of the changed checks

| Change since 0.3.0 | Finding |
|---|---|
| The final `verify` is one command | Looser: nothing required an answer. It is now repeated until it gets one |
| Delay, loss and a slow link excuse a late raw call and a `lost` start | Too wide, since even 100 ms did. Up to 300 ms, up to 2% and from 1 MB/s they now excuse nothing. Both runs above were judged so |
| Ended starts may expire after `fill_catalog` | Documented, but it also excused a start that was shown again later. It no longer does |
| An ill server may be stopped | Follows `unhealthy_timeout`, and only for a server that noted its own illness. When it is stopped is not judged |
| A restore counts as done if the generation has changed | As strict: what the restore must bring back is still judged |
| GPU locks are for each host | As strict. A record without clones shows one set of locks for each machine |
| The injector in `test_passing_errors.py` | The same faults at the same byte, on the new server |
| Threads in `test_bounds.py` | The bound had grown from 228 to 836 with the reads in flight, and 175 are used. It is 226 plus the origin client's threads again |
| Memory in `test_bounds.py` | From 280 to 601 MB, of which 450 to 500 are used. The manual's limits have changed to match |
| Read-ahead in `test_fetch.py` | It follows the [new reader](origin-reader.md), but is weak: twelve times what has arrived soon covers a model of 4 MB, so it bounds little but the first window |
| An unlisted pin in `tests/support/agent/scene.py` | Only on a slow disk, and only for the start's main version, as the manual says |

The 30 s test once reported `slow_return` (18.2 s) at a load average of 110 to 230 on 32 cores. That was the host. The catalog had had only 400 keyed requests, too few for the fault above.
Every step of reopening was slow: 5.3 s to the first invitation and 4.6 s for the first join, against 0.8 and 0.3 s when the same run began. The client, which does little, itself stood still for 5.7 of the 18 s,
and not at all before. In that test's user namespace controllers may not raise their priority, so it can fail again on such a host.

## The closing check of 0.4.0

Each seed was new and ran once, for 150 to 170 s, at load averages of 14 to 66 on 32 cores. **No run had a violation.**
After 27c8b85 the source changed only in the CSI driver's events, in the repair of fan-out trees, and in the check for missing shards.

| Seed and options | Commit | Faults | Starts | Servers | Longest silence, s | Also seen |
|---|---|---|---|---|---|---|
| 901, `--quota-mb 64 --crowd 200 --overlaps` | 27c8b85 | 89 | 2,855 | 1,286 | 3.2 | Two full catalogs and a stampede |
| 902, `--hosts --controllers 5`, slow kinds only | 27c8b85 | 29 | 2,302 | 740 | 4.7 | The longest of 2,121 waits beside a slow minority was 2.4 s, of 3 s allowed |
| 903, `--hosts --disasters` | e0db4bf | 63 | 3,385 | 992 | 4.6 | A restore, two accepted losses and a replacement |
| 904, Pods, `--disasters` | e0db4bf | 93 | 1,118 Pods | 615 mounted | 4.9 | Three restores and an accepted loss |
| 906, `--link 2GB/s`, with lies, flips, crashes, cuts and a changed origin | e0db4bf | 84 | 4,653 | 2,279 | 2.3 | Receivers left sources that sent wrong bytes |
| 907, `--hosts`, with slow and stalled disks, power losses, crashes and flips | e0db4bf, changed as below | 76 | 3,362 | 952 | 4.4 | Clients saw an unsynced copy 23 times |
| 911, as 901 | ab62b44 | 95 | 6,870 | 2,686 | 3.7 | Two stampedes, but no full catalog was drawn |
| 912, `--hosts --controllers 5 --overlaps` | ab62b44 | 118 | 4,010 | 1,515 | 5.1 | Three lost writes and a replacement |

The suite's defaults barely reach two new paths. At 15 MB/s a run has two chunks at most, so seed 906 had a fast link. No version is large enough to be pinned
before its write-back, so seed 907 ran on a scratch copy with `EARLY_PIN_BACKLOG` at 0. Runs this short cannot show the slow reopening that came with age.

The simulation passed 300 seeds from 910,000 on e0db4bf, and 200 from 920,000 on ab62b44. On e0db4bf the sabotage `chunk-check` gave 183 `wrong_bytes`, and `pin-check` 27 `pinned_copy_changed`.

A reading of the native hash, the batches, the codec and the mover found no way for a wrong chunk to pass, and no access out of bounds or after a buffer's return.
With their inputs and outputs placed against unreadable pages, all three instruction sets agreed with the `blake3` package on 41 sizes. The codec made 8,436 round trips and took
253,080 damaged inputs without a crash. It decoded a fifth of those, which leaves them to the hash. That method does not see an overrun on the stack.

| Changed test | Finding |
|---|---|
| The narrower excuses, the final `verify` and the bound on threads (009087e) | Stricter. `imposed` without `--size` still counts a fault as severe |
| `test_real_memory.py` | "Not listed" became "listed as unsynced, and not counted", as the manual now says. The path, pins and bytes are checked too, and a failed copy must still be absent |
| `test_sizes.py` | Cases were only added |
| The slow disk in `test_slow.py` | The last flush is no longer part of a fetch, so the check of its progress went. `test_flushing.py` and `test_waits.py` have it, though each for one half only |
| `test_deaths_move_few_connections` | **Looser:** it allows 30 changed connections instead of 20, and bounds the depth in return. That is a [chosen trade](fan-out-at-scale.md) and no promise. The bound fits its seed, which gives 28; seven others gave 23 to 34 on e0db4bf |

## The closing check of 0.5.0

### What the checks gained

| Check | Gap | Change |
|---|---|---|
| `ended_without_cause` | A host notes its faults by its own clock, so a fault could seem to follow its effect | On separate machines only, a fault may begin up to 0.2 s after the failure was seen. That is the error that the other checks allow |
| Reopenings | They were timed only if one fault killed all controllers | Any moment at which all were down counts, and each is printed. The time runs from the last boot. A host now swaps its disk before it notes its boot |
| `slow_minority`, `needless_outage` | A 429 counted as an answer, and controllers now shed load with it | It counts as a 503 does, unless the catalog is full |
| `key_broken` | Nothing tested that a 429 changes nothing | No start may be seen while every try of its key has got 429 |
| `last_copy_lost` | It began when `verify` had found the damage | A deleted or shortened file is left unreported for 20 s, and its copy must stay from the twelfth |
| `slow_rejoin` | No cut lasted over 14 s, and nothing timed a controller's return | New, with `long_cut` and a sabotage |
| An upgrade from 0.4.0 | It got the faults and promises of 0.3.0 | It gets all |
| Pins on proof | Four of five shards were too small to be mapped, so their pins re-read them | That threshold is scaled down too |

### On separate machines

Commit 7a248ab with etcd 3.5.30, on 23 virtual machines of two cores (the clients had more), with the load and the kinds of fault [of the last such run](#slow-nodes-on-separate-machines).
Two clusters ran side by side, once each, for 22 minutes. The first had the scaled-down thresholds, and the second had large files instead.
**The first was clean, and the second had one violation.** No server read a wrong byte, and no decision was lost or doubled. The stricter reading of 429 came later, and changed neither verdict.

| | Seed 8101 | Seed 8202 |
|---|---|---|
| Controllers, agents, and clients in the crowd | 5, 6, 400 | 3, 5, 50 |
| Faults, starts, servers | 351, 42,798, 24,343 | 268, 37,682, 16,578 |
| Servers that began before the write-back | 5,456 | 7 |
| Longest wait beside a slow minority (3 s allowed), and calls timed | 1.8 s, 142,700 | 1.3 s, 20,669 |
| Longest silence of a start (10 s allowed) | 4.2 s | 6.7 s |
| From the last controller's boot to the first read (the aim is 5 s), in order of time | 2.7, 2.3, 4.5, 4.3, 3.7, 4.0 s | 2.6, 3.0, 3.3, 3.1, 3.4 s |
| The same to the first new start, at worst | 4.4 s | 7.0 s |
| Longest wait of a Python client after a fault (15 s allowed) | 12.4 s | 4.1 s |
| Violations of three checks with the notes of faults removed | 268 | 110 |

In the 7.0 s, stops and settings were taken from 3.3 s on, and only new starts and the list of machines waited. No controller came back with an old or empty disk, so the slower way of reopening was not timed.

| Seen | Cause | Outcome |
|---|---|---|
| **`ended_without_cause` x1:** a server could not bind its port, 18856 | The agent assumed that outgoing connections use ports from 32768. On those hosts they most likely begin at 16384; the setting was not read | Ports outside the host's own range come first. If there are none, the manual says to reserve them |
| The wait of 12.4 s, which broke no limit | A partition of 15 s had healed while the other two controllers restarted, and the catalog stayed closed for 13 s more | See below |

Neither fix has been run on separate machines.

**etcd 3.5 waits for TCP after a partition.** The same 13 s followed two other partitions. On one host, a controller answered 13.0 and 13.8 s after cuts of 15 s, and 21.2 s after one of 29 s.
`ss` showed etcd's Raft streams still established, in their sixth back-off. With 3.4.16, the controller was back within 2 s of a first look at 5 s, so the new default had brought this.
The suite had missed it because its cuts ended at 14 s, and a controller counted as out for as long as it did not vote.

| Option | Finding |
|---|---|
| Restart a replica that lags | After a partition with no majority, all would restart, and the catalog would need every controller |
| Destroy the sockets through netlink | It needs `CAP_NET_ADMIN` |
| Relay etcd's traffic through the controller | Every commit would then wait for Python |
| Set keepalive on etcd's sockets, through `pidfd_getfd` | Kept: 3.3 and 3.4 s after cuts of 29 s. Containers' default seccomp profiles forbid the call, so the Helm chart's controllers still wait |

### On one host

Each run lasted 140 to 300 s, on a shared host. A seed ran again only after a fix.

| Seed and options | Commit | Faults | Starts | Servers | Result |
|---|---|---|---|---|---|
| 5001, `--link 200MB/s`, with cuts, lies and full disks | 2530cb2 | 94 | 3,846 | 1,544 | Clean |
| 5002, from 0.4.0 | 98388d1 | 72 | 2,964 | 931 | Clean, but only the controllers were upgraded in the time |
| 5003, from 0.3.0 | bae4ac1 | 112 | 2,287 | 1,039 | Clean |
| 5004, with files lost at the origin | bae4ac1 | 107 | 5,011 | 1,591 | Clean |
| 5005, from 0.4.0, short faults only | eead8a0 | 129 | 4,444 | 1,241 | Clean |
| 5006, `--hosts --disasters` | d3e41c1 | 63 | 4,643 | 1,440 | Clean |
| 6001, `--quota-mb 64 --crowd 200 --overlaps` | bf4acc1 | 201 | 8,837 | 4,400 | **`key_broken` x1**, the suite's mistake; see below |
| 6002, `--hosts --controllers 5 --overlaps --link 1MB/s` | bf4acc1 | 178 | 5,112 | 1,415 | Clean |
| 6003, `--hosts --disasters` | bf4acc1 | 88 | 6,020 | 1,961 | Clean |
| 6004, `--hosts --controllers 5`, slow kinds only | bf4acc1 | 35 | 5,847 | 2,252 | **`slow_minority` x13**, up to 4.0 s |
| 6006, from 0.4.0, short faults only | bf4acc1 | 160 | 6,449 | 2,157 | Clean |
| 6004 again, after the first fix | b73ce59 | 35 | 5,849 | 2,218 | **`slow_minority` x19**, up to 4.4 s, at another fault |
| 6007, five controllers, `slow_link` and `delay` | b73ce59 | 44 | 2,734 | 815 | Clean; the longest wait was 1.6 s |
| 6008, as 6001 | b73ce59 | 189 | 6,275 | 2,640 | Clean |
| 6009, `--hosts --disasters --overlaps` | b73ce59 | 126 | 5,161 | 1,635 | Clean |
| 6004 again, after the second fix | 35b31a6 | 34 | 5,190 | 2,038 | Clean; 0.9 s |
| 6010, five controllers, `slow_link` and `slow_disk` | 35b31a6 | 45 | 4,368 | 1,405 | Clean, narrowly: 2.9 s, when the lead went from one slow member to the other |
| 6011, three controllers, the four slow kinds | 35b31a6 | 41 | 3,988 | 1,533 | Clean; 0.2 s |
| 6012, `--hosts --controllers 5 --overlaps --crowd 100` | 35b31a6 | 54 | 3,978 | 1,387 | Clean |

On bf4acc1, Pods with `--disasters` (seed 6005) were clean through 101 faults and six restores, with 630 of 1,182 Pods mounted. The simulation passed 400 seeds from 1,010,000,
and 200 of `--rollouts` from 1,020,000. All 17 sabotages were caught, and `slow-leader` again on b73ce59. `lasting-facts` also gave a `stuck_start` and a `no_convergence`, which were not looked into.

| Failure | Cause | Change |
|---|---|---|
| 6001: a key got 410, 95 s after its start had ended | Ended starts may take an eighth of the quota, and the largest request had just filled that. The check allowed expiry only after `fill_catalog` | Under a small quota it is also allowed for starts that ended before such a request. The same record is then clean |
| 6004: a leader with a slow link handed over after 17 s | The wait before a handover grows with the elections of the last minute, and earlier faults had caused those. Five give 19.2 s, which fits; etcd's logs were not kept to count them | Elections are forgotten once most replicas have been quick for 5 s |
| 6004 again: three handovers in 2 s, and then 5 s with no commit | Two well leaders each gave up within 0.4 s, on lag from before their elections, and the lead probably came back to a slow disk. The long waits had hidden this | A leader does not hand over in its first 2 s |

Neither of the last two changes has been run on separate machines, or on a starved host.

The memory bound in `test_bounds.py` was raised from 551 to 685 MB after a failure, because an agent now has 48 fetching threads in place of 32. It is **looser**: the peak rose by only 75 to 95 MB.

## Not covered

- An origin in a bucket. Every run here uses Weightline's own.
- Whether a deployment's replica was stopped for a good reason. The load changes deployments too often to tell.
- Files here are 0.3 to 1.5 MB, and up to 44 MB in one run. `--link 500kB/s` makes fetches last seconds, but nothing here tries large files or large fleets.
- Servers that a daemon runs, and disks whose reads are slow.
- Thousands of clients on controllers that have one core. `--crowd` has run with 400.
- Wrong clocks on most controllers at once.
- etcd reads the clock without libc, so it sees no jumps.
- An upgrade that replaces the files beneath a running node, as `pip install --upgrade` does just before the restart.
