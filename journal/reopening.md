# Reopening the catalog without copying it

## The problem

On separate machines, a restart of all five controllers kept the catalog closed for up to 39 s. One cause, pages that were too small, was mended without being
measured. `python -m bench.catalog_reopening` now builds the case in under a minute: five controllers, 250,000 ended starts and 200,000 keys of requests (140 MB).
With that fix in, and on a busy host, the first read still came after 27.5 and 38.2 s.

| Step, with etcd 3.4.16 | Seconds |
|---|---|
| The controllers' imports, and finding each other | 2 |
| The founder starts etcd | 5 |
| It checks every value | 4 to 5 |
| Three joins, one after another | 5 to 7 each, and once 12 |
| Loading the mirror | Under 0.2 |
| A scheduler takes the lead | 1.1 |

We had suspected the replay of the log and our own reading of it, which together take under a second. Nearly all the time is etcd building its index of keys,
at about 5 µs a key on that host. 3.4 does so twice at each start, the first time only to read one number. Five starts in a row made it ten times.

## Options

| Option | Verdict |
|---|---|
| etcd 3.5, which indexes once | Done, and halves each step. It alone leaves about 15 s |
| Overlap the joins | etcd allows one learner at a time, and two starts would still follow each other |
| Pack old history into fewer keys | It would help every start, but changes the stored format and every read of history. Not built |
| `GOGC=400` | A fifth less CPU at the start, for more memory throughout. Not used |
| **Start a quorum of the old members from their own disks, side by side** | Chosen. One start, and no copy. [Founding](safe-rejoin.md) stays for the cases that it cannot serve |

## Why resuming is safe

All replicas have stopped, agreed that they have, and told each other how far their logs go. That part is unchanged. At most a minority of the disks are old.
The rules are in `etcd/supervisor/resumption.py` and `rejoin.py`:

1. **Exactly a quorum starts, with the freshest log among it.** A leader then needs every vote, and Raft gives a vote only to a log that is at least as long.
   So the leader has every acknowledged write. With one member more, the old and the lagging could elect each other.
2. **Each of them needs a full quorum to be elected.** A disk from just after a founding would elect itself. So a member notes on its disk when it has become a
   voter in an open catalog, and only such a member resumes. The note is deleted first, so a resumption that fails is not tried twice.
3. **No election was under way.** Every term that had a leader shows on some sound disk. If none shows a term beyond the freshest entry's, the new leader's term is unused.
4. **Nobody has promised a later era.** That era's founder could come back and outrank what is written now.
5. **A replica backs one resumption for each run id, and only before any founding.** So two are never acted on at once.
6. **No disk resumes that lacks an entry which is known to be committed.** Its member may have been removed since.
7. **Each first appends what it lacks of the freshest log.** All of these logs end in one term, so that is what their leader would have sent. The entries travel in the
   freshest replica's news, up to 256 KiB. If more is missing, a new cluster is founded.
8. **None answers before its copy is known to be sound.** Either etcd's hash of the keys and values is the same on all of them, or it has checked every value.

The other replicas join as new members, as after any restart. The leader first checks all its values, because its database would replace their good copies.
Meanwhile the catalog is open, but has no member to spare. We considered resuming the others too once a leader is elected. They have usually
stopped first, so rule 6 would exclude them.

Two smaller waits went as well. The scheduler's lead is taken at once when the fence names a controller that has just started. And a controller that does not resume turns its agents away at once,
where it used to hold them for 1.5 s after the others had opened.

## Measured

Seconds from the start of the controllers' processes, with that history and 50 clients that each ask for a start twice a second.

| Code | Host | First read | First write | Every client served | All voting |
|---|---|---|---|---|---|
| 0.4.0 | Busy | 27.5, 38.2 | 30.3, 39.4 | 30.4, 41.4 | 36.0, 44.9 |
| Resuming, still with etcd 3.4.16 | Busy | 7.3, 8.4, 8.4 | 10.2 to 13.0 | 10.2 to 13.0 | 25.5 to 30.6 |
| With 3.5.30, and the two smaller waits gone | Quiet | 3.1, 3.3, 5.1 | 3.3, 3.4, 5.2 | 8.7 to 8.9 | 11.6 to 12.8 |
| With `ask_another` | 16 spare cores of a busy host | 3.4, 4.3, 4.3 | 3.5, 4.4, 4.4 | 6.3 to 6.8 | 13.6 to 14.2 |
| The same, when a new cluster must be founded (`--found`) | The same | 14.1, 16.0, 16.5 | 14.2 to 16.7 | 16.8 to 17.4 | 16.9 to 19.2 |

The 5.1 s was most likely the probe, whose client stayed for 2 s with a controller that had no catalog; a client now moves on after any call that times out. Ordinary clients came 5 s late for a like reason:
after each 503 from those two controllers they paused for up to 2.5 s. Such a controller now refuses at once with the cause `ask_another`, and the client does not pause.

About 2 s of what remains is the controllers' own start, and 2 s is etcd's index. So 5 s holds up to about 600,000 keys, and a day of 200 requests a second would take over a minute.
A founding still misses both the 5 s and the 15 s with such a history.

## How it was tested

`tests/support/catalog/model.py` now resumes members too. At first it proved little: with any of the first three rules that we took out, 300 runs still passed. Its old disks came from earlier crashes, and
so from earlier eras. They now also come from the last second, and some runs are calmer, so that the catalog is open when it fails.

The final rules passed 5,000 runs, half with three replicas and half with five, in which 25,396 members resumed. With one rule taken out, of 1,000 runs:

| Taken out | Runs that failed |
|---|---|
| Exactly a quorum (1) | 59 lost a write |
| One resumption for each run id (5) | 169 never recovered |
| The freshest among them (1), the note (2), no election (3), no later promise (4) | None |

So those last four rest on the argument above, and the model does not show that they are enough.

`tests/contract/catalog/test_resumption.py` and `test_resumption_rules.py` therefore have a directed case for each rule, and real members with rolled-back and damaged disks.
We took 26 conditions out of the code, one at a time, and these cases noticed 25. The other repeats a check that is made again before a member starts.

## What a second reading found

It found no way to lose an acknowledged write, but rules 7 and 8 were missing. Each fault was first shown with real members.

- **A record was reported as missing.** Only the leader checked its values, and only before others copied them, since each value is checked when it is read. But etcd
  indexes a record whose key is damaged under that key, so no read meets it. A full check on every member would have added 5 s, so they compare hashes first.
  If the hashes differ and every checksum is right, as when the mark of a deletion is damaged, the copy is still trusted. A founder has that limit too.
- **An old disk voted before it had caught up.** The commit index on a disk lags, so rule 6 let through a disk that lacked only the last acknowledged writes. Its vote
  could only elect a complete log, so nothing was lost. Requiring equal logs would have been simpler, but a leader that stops last usually has an entry more, and each such outage would need a founding.

## Which etcd

[The search](safe-rejoin.md#which-etcd) had ended at 3.4.16, since conda-forge has nothing later. Debian 14 has 3.5.30, which needs only glibc 2.34, and neither has 3.6.

| Option | Verdict |
|---|---|
| A fixed address and hash of Debian's file | Debian deletes the file when the next release replaces it |
| etcd's own archives | They would serve every Linux, but we can neither fetch them nor confirm a hash |
| **apt, with lists of its own in a temporary folder** | Chosen. It takes 10 s once, needs no root, and checks the hash against a signed index. It serves only Debian, so other hosts still get 3.4.16 |

A new default could have closed a catalog: if all controllers restart in the middle of an upgrade and one with 3.5 founds, those with 3.4 cannot join. So the replicas tell each other
which series they have, and stay with 3.4 until all have 3.5.

Editing the log is now rare, but not gone. Founding from a disk needs `--force-new-cluster`, which drops acknowledged entries beyond the commit index, and `etcdutl snapshot restore` ignores the log altogether.
The only supported way to commit those entries is to elect a leader, which is what resuming does.
