# Custody in place of a proof before each eviction

## The problem

0.6.0 gave up no copy until another holder had read its own, or the origin had been read. That is right, but it happened in front of a start.
Our benchmarks hid it, since their disks read at the speed of memory and all machines evicted the same versions. With disks as fast as links and different
contents, a burst took 2.1 to 3.1 floors and read about 30 copies. If every victim was a version's only copy, it took 5.6 floors and 19 copies from the origin.
With the origin away, a start could wait for five minutes on a machine that could not make room, beside idle ones that could.

The agents also traded promises that expired, with a rule to break circles, although a consensus catalog was at hand. A kept copy rested on advice, and a restarted agent evicted one.

## What was chosen

The leader commits custody on three copies, and marks the others. Three facts make that safe.

1. A custodian counts only once it has answered the order that made it one. By then it has dropped its own mark, so there are no circles, however late a message is.
2. A mark counts for 10 s after the sending of a heartbeat that a current controller has echoed. Timing it from the arrival of orders would let a paused agent act on what waited in its socket.
3. A read of the origin is safe whatever others do. So everything unusual, such as leftovers, unknown versions and old controllers, falls back on that one rule.

Each machine names its next victims in its report. The leader ends their custody ahead of need, and placement knows whose room is ready.

## Options

Only the options with figures were built. The others were rejected on paper.

| Question | Option | Result |
|---|---|---|
| Room ahead | Evict ahead of need | A trial on 0.6.0 gave 1.03 to 1.08 floors, but loses hits, and deletes sole copies for a start that may never come |
| | Mark ahead, and evict at need | Chosen |
| Records | A `Lease` for each custodian | 210,000 records at 70,000 versions, and the marks need a fact about the whole version anyway |
| | One `Custody` for each version | Chosen. Other leases are few, and have records of their own |
| Who reads the origin | The leader | Every sole copy would pass through one controller's link. An agent must be able to do it anyway, when others fill its disk and no controller answers |
| | The agent; a controller only for `drain` and `forget`, whose machines may be off | Chosen |
| A sole copy after that read | A mark for good | The origin could lose the file a week later, and the copy would go unasked |
| | The read counts as before, 1 s for 10 MB | For a version of 32 MB that is 3 s, so 18 machines would need eleven times the lab's origin to stay ready |
| | The same, or 100 times as long as the read took, and a quick look at the eviction | Chosen. It is a longer window for unseen rot than 0.6.0 had, where the origin is slower than 1 GB/s |
| Last copies | Always last | With a release every five minutes, old versions would in the end fill every disk |
| | Last until idle for an hour, or retired | Chosen. Its effect on hits in mixed traffic has not been measured |
| A purged copy with no controller | Compare the other names' records at the origin | Written and removed again. An origin that has lost a shared file may have lost that record too |

## Figures

Single runs on four cores of a host whose load was about 40, so they are rough. 0.6.0's figures are from earlier runs of the same workloads.

| Case | 0.6.0 | Now |
|---|---|---|
| Mixed victims, disks at the link's rate, p99 in floors | 2.1 to 3.1 | 1.08, 1.12 |
| The same, copies read from disks | 26 to 35 | 0 to 0.44 |
| Disks at half of it, over a floor that allows for that | 1.7 to 1.9, worked out from 3.3 to 3.8 over the link's floor | 1.04 |
| Three such bursts in a row | Not run | 1.11, with 0.8 copies read |
| Sole victims after a quiet spell | 5.6, with 19 origin copies | 1.14, 1.18, 1.20, with 1.02. The quiet spell needs 37 s and 18 origin copies |
| The origin away, 18 starts on 40 machines of which half cannot make room | Some still wait after 45 s | All run within 8.4 s, where a fetch takes 2 s |

What each change gives alone was not separated, except for these.

- Two looks at the origin before a proved copy's eviction gave 1.19 and 1.22. One gives the figures above. It still takes 0.2 to 0.5 s when 18 agents and the origin share four cores, which is why sole victims miss 1.15 in two runs of three.
- In the last row, eight starts first went to machines whose last copies had been read ahead, and lost 5 s on the look. Placement now prefers machines that need no last copy at all.

At 10,000 machines, 70,000 versions and 500,000 copies, in processor time of the leader alone: giving every version its custodians takes 4 s in steps of at most 32 ms, a new leader's review takes 1.3 to 2 s in steps of
at most 14 ms, and 400 machines that fall silent take 0.2 s. The marks make a machine's orders 890 bytes in place of 240, and 0.5 µs slower to encode. They are worked out again only when its copies or their custody change, in 0.1 ms.

With 1,500 light machines, 5,000 versions and three controllers on four cores, `bench/control_plane` placed 3,516 and 3,465 starts a second with custody, and 2,952 in one run without. So the host's noise is larger than any cost.
In `bench/planner_scale.py` a placement takes 172 and 183 µs, against 175 and 188 just before custody, with each pair of runs sharing a core.

## What failed

- Freeing evicted blocks beside the fetch on a link with no cap, as is done on capped links. A start that evicts 1 GB took 1.26 s in place of 1.37 on tmpfs, but 1.13 s in place of 0.99 on ext4 (medians of seven, on a noisy host).
  A likely cause is that a fetch does not allocate its file ahead while blocks are being freed. It was taken out again. The code is in commit 2e94dcb4.
- The first choice of custodians ranked all holders. For a version on 10,000 machines one step took 1.3 s, which would have cost the lead. It now compares 24.
- A custodian that was reading for the others was also told to read the origin, to save time. It finished first and left, and so did the next: three reads of the origin where one would do.
- The first seeded simulation only checked that lost files survive, and noticed none of five deliberate breakages, since the dangerous races rarely meet a loss. It now also checks that no file's last bytes go without a read, and what would
  follow if every machine acted on its marks at once. That notices a custodian that counts too early and an eviction with no read. It still misses a mark that never lapses and a drain that relies on the wrong holder, which have tests of their own.

## What an independent check found

| Find | Options | Choice |
|---|---|---|
| With the origin away, a start stayed on a machine with sole copies, although another could make room by a handover. Room is ready only up to half a disk, so a larger version found none. A start also left a holder's read for a machine that had read the origin ahead, and stuck there | Try the machines in turn, which costs 2 s each; or report the room that needs no origin | The report, `shared_bytes`. The leader says which copies have no other holder |
| A start that had to evict 800 sole copies of 100 kB never ran. Each answer cost a step over all copies, so the agent fell silent, took itself for paused, and asked again | | Answers share steps, 128 questions are out at once, and small urgent reads run side by side. It was still queued after 200 s, and now runs after 9 to 10 s (one run each, two machines on a loaded host). What each part gives alone was not measured |
| A custodian whose copy could not be read, or looked changed, counted again after a minute or a restart, unread | Keep the doubt in the agent, which a restart loses; or commit it | The leader commits it as not sound, and the agent forgets its earlier reads |
| Each heartbeat that an unfit controller skipped aged the agent's orders by 0.5 s for as long as the connection lasted. Past 10 s no mark counted, and nothing fell back on the origin | Number the heartbeats, which the proxies tell by their bytes; or echo the skipped ones later | Echoes that say they are stale |
| What a broken-off fetch had left of a purged version stayed | Count it among `remains`, for which a drain would read the origin; or list it apart | `Inventory.begun` |
| Calling off a proof dropped a listing in mid-request. obstore then panicked, in 10 of 20 tries, and the next request failed | | The request is left to finish |

## Tests that changed

`tests/support/simulation/losses.py` replaces two seeded tests whose controller was played by hand. It runs the real leader, and allows one thing more: a copy may go while a custodian's has rotted unseen.
The tests of vouching between agents became stories in `tests/unit/policy/test_custody.py`. A purged copy may now go on any list of the origin's other versions that was made for this catalog, where it needed one made after its purge.

## Against 0.6.0 on quiet cores

The figures are in [performance.md](../docs/reference/performance.md#bursts-onto-full-disks). The standard burst's p99 fell from 2.2 and 4.6 floors to 1.20 to 1.46, and the
small bursts' from between 2.4 and 6.8 to between 1.03 and 1.19. A later attempt to time the standard burst beside 0.5.0 gave nothing: its limit of 150 s cut off the first three runs
of either release on a host that was losing processor time, and their disks' files left no room for the rest. Allow 300 s a run. The only figures for 0.5.0 on these workloads are
single runs on busy cores: 1.11 for `bursts-in-a-row` and 1.22 for `sole-victims`.

## Small fleets in which nearly every copy must go

With 22 machines, a burst takes four fifths of 20 disks, and three copies of each old version no longer fit. A trace showed custody going round: a pressed custodian
handed it to a holder that was about to evict the same version, which then pressed in its turn. Most reads were called off before they ended.
These are simulated p99 waits of the standard burst, in floors, for seeds 1 to 3. Each row adds one change to the row above.

| Change | 11 machines | 22 machines |
|---|---|---|
| None | 3.26 to 3.52 | 3.01 to 3.18 |
| The simulator answers all of a machine's reads. It had lost all but the latest, so this is no gain in the product | 1.92 to 2.04 | 1.56 to 1.71 |
| A machine that waits for room evicts its marked victims at once, so only holders that stay can be given custody | 1.41 to 1.59 | 1.26 to 1.28 |
| The reader is the holder with the fewest urgent reads | 1.37 to 1.45 | 1.20 to 1.26 |

The third row costs those copies if the start then moves elsewhere. Three other ideas were tried and dropped:

- Making only the relieving read urgent changed nothing.
- Keeping room ready beyond half of the disk gave 1.03 in place of up to 1.12 on 44 machines, and little on fewer. On a disk that holds one model it thins every version's custody at rest.
- Remembering slow links for 15 minutes did not help `ramp-amid-traffic` on 33 or 110 machines, in six seeds each.

A burst that preempts on 22 machines still takes 2.1 to 2.4 floors. The losers' pinned copies take the room that was left, so last copies must go, and about two models' worth is read at the origin.

## When every holder will evict the same version

After a roll on disks that hold two releases, nobody could take over the old one's custody. So its custodians read a disk and then the origin in front of the next reload: 12.7 s in place of 3.8, at 64 MiB and 25 MB/s.

| Option | Verdict |
|---|---|
| Thin it to one custodian ahead of need, as for a rare version | It breaks the promise of three in custody |
| Let one custodian's read of the origin relieve the others | They would go with no look of their own at the origin |
| All three stay in custody, and share one read ahead. Each still looks at the origin before its eviction | Chosen. A custodian's room was then free 0.16 s after its orders, and the roll took 2.1 to 3.9 s on a loaded host |

Only sites shared such reads, so a lone cluster's leader now gives the turns too. In one live run there, three custodians made one read. Each release still costs that one read of the old one, unless `retain` purges it.

Three things went wrong first.

- Being told to read the origin made a copy rank as a last one, so its machine named another victim, and the two went in circles. The simulator's tests found it.
- With `retain`, the purge came in mid-read. The machine took the deleted files for lost, kept the copy for 30 s, and waited 10 s to evict a newer release. A purge now calls the question off, and a release that a rule will purge is not read ahead.
- The others' patience with the reader assumed 100 MB/s, so on a slower link each read for itself. Ahead of need it is now ten times as long.

We then tried to lose a last copy through the shared read (`test_shared_proofs.py`). An old read, an unfinished one, other files under the name, a deletion and an outage all keep the copy. Two ways did lose it, both before a controller has marked the rot at the origin:

- A machine found rot while it had no controller, and later took another's older read as proof. It now takes no other machine's read for files that it has found lost.
- A slow read, which had passed the block before it rotted, ended after another had found the rot, and counted for all again. A read that was under way at a failure now counts only for its reader.

Rot that nobody has seen, within the time for which a read counts, still loses the copy, as it does after a machine's own read.

Where one or two holders mean to keep the version, the other custodians still wait for a disk's read when the room is needed. Reading the origin ahead there too was left out, since its traffic was not measured.

That is the likely cause of the standard burst's tail on 44 machines. With seed 7 on four cores, its p99 was 1.58 and 1.40 floors, and 1.39 without these changes, where the simulator says 1.12 for both.
In the traced run, 12 of 40 machines had to ask for room. The last seven began their fetches 5.4 to 8.9 s late, and then took 21.7 to 21.9 s like the others.
