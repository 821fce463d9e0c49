# A reserve and a head start, in place of reading ahead

## The problem

Before a site gave up its last copy of a version, it read that version whole at the origin. To hide that from starts, 0.8.0 read ahead, one machine
at a time, and let each read count for up to ten minutes. With tens of thousands of versions nearly every victim is a last copy. So about ten machines were
ready in a site of any size, a burst took 4.8 floors, an idle site kept the origin 97% busy, and rot in those ten minutes lost the version.

## What was chosen

1. **No evidence is kept.** Reading ahead, its ageing and the turns at the origin are gone. A copy that has been checked is deleted.
2. **A reserve**, refilled in the background.
3. **A head start.** A start's fetch begins in the free space while its victims are checked.
4. **A custodian is released at once if another stays**, and then needs only a look, like any other holder beside one or two custodians.

## What each gains by itself

These are simulated p99 waits in floors, in the worst site. Each row has the first change, and only the others that it names. The origin hashes its own files at 1 GB/s.
The switches were `RESERVE_SHARE = 0`, `LEAST_HEAD_START = 2` and a `_needs_a_read` that is always true.

| | `sole-victims` | `deep-disks` | `sites-burst`, seeds 11 to 13 | `standard-burst`, 22 machines, seeds 5 to 7 | `preempting-burst`, likewise |
|---|---|---|---|---|---|
| 0.8.0, which reads whole | 3.61 | 4.90 | 2.02, 1.58, 1.57 | 1.28, 1.21, 1.25 | 1.89, 1.91, 2.04 |
| The origin's hash alone | 1.11 | 1.07 | 2.08, 1.60, 1.47 | 1.14, 1.14, 1.14 | 1.20, 1.17, 1.17 |
| With the reserve | 1.11 | 1.04 | 2.08, 1.60, 1.48 | 1.14, 1.14, 1.14 | 1.14, 1.14, 1.14 |
| With the head start | 1.04 | 1.04 | 1.28, 1.33, 1.20 | 1.14, 1.14, 1.13 | 1.29, 1.29, 1.27 |
| With the quick release | 1.11 | | 1.95, 1.45, 1.27 | 1.13, 1.08, 1.13 | 1.16, 1.16, 1.16 |
| All | **1.04** | **1.04** | **1.24, 1.26, 1.20** | **1.03, 1.03, 1.03** | **1.08, 1.10, 1.10** |

Cheap evidence is most of the gain in one site. Among sites it gains nothing by itself, since a look costs round trips of up to 340 ms and a release may need
several in a row. The head start hides those, and the reserve is what gives it room. By itself the head start made the preempting burst worse, which was not traced.

An origin that must be read whole gains only from the reserve, and otherwise **loses**, since no read is shared or made ahead any more:

| | 0.8.0 | No reserve | The reserve alone | All |
|---|---|---|---|---|
| `deep-disks`, 40 s later, so that the reserve has formed | 3.61 | 5.68 | 1.04 | 1.04 |
| `deep-disks`, whose quiet spell ends just before that | 4.90 | 5.68 | | 1.26 |
| `deep-disks-large`, 40 s later: a version of four reserves | 5.24 | 5.21 | 4.79 | 4.72 |
| `sole-victims`, whose victims take 0.9 of the disk | 3.61 | 5.68 | 5.68 | 5.82 |
| `sites-burst` | 2.02, 1.58, 1.57 | 1.91, 2.99, 2.91 | 1.90, 3.70, 3.07 | 1.42, 2.48, 2.80 |
| The same, with the word of senior sites put back | | 1.94, 1.45, 1.31, with the quick release | | **1.25, 1.33, 1.22** |

**Deleting the word of senior sites was a wrong guess.** Live runs showed the same loss: 2.7 to 3.1 floors against 1.5 to 2.2. It also left a site unable to make room while the origin was away.
It is back, but is asked only in place of a download or an absent origin, so that it adds no round trip elsewhere. It keeps no evidence. The turns were not needed.

**`sole-victims` stays worse than 0.8.0 at such a store:** 6.6 to 6.7 floors live, against 4.6 to 4.7. Its origin is four links wide and must send sixteen victims, so no design that
begins at the request gets under 4.25. Only work ahead helps. Keeping a read is the bug that was removed, and evicting ahead would empty a disk that holds one version, or take 42% of a disk
of 3.8 TB for a version of 1.6 TB. Neither was done. Letting the checks for warming give way was tried and taken back: warming and a start then asked about one victim in turn, without end.

At the own origin with no mirror, whose hashing the lab caps at its rate of sending, the same holds. The last machine must also still fetch, so the true bound is 4.9. That run first took 9.4 to 9.6 floors,
and takes 5.4 to 5.5 since [its excess was traced](where-the-time-goes.md#the-trace).

The tables above flattered the own origin. The simulator now has it hash only as fast as it sends, as the lab does, and charges 2 ms of its time for each look.
It still does not let a relay whose head start has run out hold up the machines beneath it.

## At full size, and live

| Run | 0.8.0 | Now |
|---|---|---|
| `world`, simulated, seed 7101, at a store that checks itself | 8.87 floors, and 10 TB from the origin | 1.11, and one copy |
| `sites-burst`, live, seed 7104, at the own origin: one run on a busy host | 1.5 to 2.2 | 1.15, and 1.09 copies from the origin |
| Twelve idle machines with full disks, live | 97% of the origin's rate | Nothing in three minutes |
| Five releases of 0.7% on disks that hold two, live | Over 130 MB into the site | 2 MB |

## Details that changed on the way

- **Marked copies are no head start.** The plan counted them in the reserve, but also let nothing be evicted for a start that then fails. So a fetch that needs any
  unmarked victim can use only free space, and a reserve of marked copies would have made it wait. They now count only as far as they bring the room up to the largest version.
- **The fleet's largest version is not known.** A site has the sizes only of what it has imported, so beside other sites the reserve is always a tenth. Passing the size
  between sites would save up to a tenth of the cache in fleets of small versions only.
- **The files of a head start have no name.** Stripes write all over a file, so it has its whole size from the first byte. A named one would put the sum of sizes over the
  cap, and a crash would leave a leftover that cannot be booked. They are made with `O_TMPFILE` and linked into place when the victims have gone. Fetching whole files first was rejected,
  since it breaks the trees' pipelines and does nothing for one large file. A file system without such files waits for the victims, as before.
- **Pieces are not what a write takes.** The first version allowed so many bytes of pieces. A test that counts real blocks found it 2 MB over the cap, because the transfer allocates
  whole huge pages. It now counts those.
- **Warming first kept the whole reserve free** on top of the marked copies. That cut its bytes by 42% and raised the mean wait of lone starts from 3.54 to 3.60 s. It now keeps only the part that must be free, and both figures are as before.
- **Old last copies at first went only in the refill.** Starts then took popular marked copies while dead ones stayed, and the mean wait on small disks rose from 2.69 s in 0.8.0 to 3.11.
  Starts now take them first too where the reserve does not hold the largest version, and turn to other victims if the check is late. That gives 2.89 s, so the reserve still costs disks of 500 GB about 7%.
  Doing so on large disks as well raised the wait of lone starts from 3.54 to 3.63 s. Those figures were of one seed, and [twelve say otherwise](#whether-idle-last-copies-go-first).
- **The refill took the newest release** of a stream when the older copies were a base, so the next release came whole. It now spares the copy that was used last.
  It also spares one of over half the disk, whose hit is worth more than a head start.
- **A proof that waits.** Of several victims, the first proof lapses while the others are made, and making it again would double the reads. A look renews it meanwhile.
  At first it also did so while only the leader was awaited, and the simulation of losses found an eviction 23 s after its read. That case now makes a new proof.
- **Two circles** showed in the tests. Victims whose renewals were late took turns at leaving the plan, so that all had never passed at once. And a machine stopped pressing as soon as the leader
  answered it. A victim that has passed now keeps its place, and a wait that has gone badly stays so.

## Whether idle last copies go first

These are simulated mean waits in seconds, over twelve seeds of 40 machines with lone starts. Single seeds differ from 0.8.0 by up to 12% either way, so the cost of 7 to 11% that we had reported was noise.

| | 300 GB, 60 models | 500 GB, 60 models | 1 TB, 300 models | 2 TB, 1,500 models |
|---|---|---|---|---|
| 0.8.0 | 4.37 | 3.51 | 7.80 | 9.86 |
| **Chosen:** on small disks, a start takes a last copy first if it has been idle for an hour | 4.45 | 3.54 | 7.61 | 9.80 |
| A start never does | | 3.69 | 7.73 | 9.80 |
| The same, and the refill clears such copies until the latest version would fit again | | 3.73 | 7.73 | |
| The same, up to a quarter of the disk | | 3.78 | 7.60 | |

The strict order costs small disks 4%, and clearing ahead does not win that back. It also fails two of the planner's regression limits, and the test of this very exception, which 0.8.0 had too. So the exception stays.
It does not touch promise 2.5, since such a copy needs the same evidence as any last copy.

## Costs

- Up to a tenth of each disk.
- A custodian's release no longer rests on a fresh read by the one that stays. A version is lost if the origin has rotted and that one's copy has too. 0.8.0 had the same gap after each release ahead of need.
- Refills are paced by each machine alone. After a burst, all its machines ask the origin at once.
