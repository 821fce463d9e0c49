# Never waiting on a dead Raft leader

No request may wait over 3 s when the leading controller is lost, and a standby scheduler needs its share of that. So a commit
or a barrier should end as soon as the election does.

`python -m bench.catalog failover` kills or pauses the Raft leader while one follower writes and another passes barriers.
Seconds of the longest wait in a round, 25 rounds of each fault, on a shared machine:

| Variant | Median | Most |
|---|---|---|
| **Chosen: 500 ms election, resend, barrier falls back to the log** | 0.73 to 0.75 | 1.23 |
| Barrier by etcd's linearizable read alone | 0.64 to 0.73 | 6.63 |
| No resend: time out after 1 s and retry | 1.02 to 1.03 | 1.39 |
| 250 ms election | 0.40 to 0.41 | 0.93 |
| 1,000 ms election (etcd's default) | 1.32 to 1.36 | 1.92 |

**The barrier.** etcd 3.4 serves linearizable reads from one loop. If its request is dropped during an election, every read on that member waits
for a 6 s timeout, and retrying does not help. Writes have no such queue. So a read that takes 100 ms is replaced by deleting a
key that does not exist, which goes through the log and makes no revision. All other reads are local, behind the barrier.

**Commits.** Raft drops a proposal that was forwarded to a dead leader, and tells nobody. The supervisor polls its member ten times a second, and
calls in flight are sent again when the leader changes. The fence lets only one copy through, and a random receipt in each commit
tells the second copy that the first one won.

**The election timeout.** I expected a starved CPU to set the lower limit. It did not: on two cores shared with 20 or 100 busy loops,
30 s of writes saw no election at 250, 500 or 1,000 ms. 500 ms stays, by judgement and not by measurement, because a leader also
sends no heartbeat while it waits for an fsync, and a stalled disk was not tried.

## The mirror

The watch covers every key, so revisions must be consecutive, and any gap, step back or standstill leads to a reload. The scheduler's own commits
are applied without being decoded again. `python -m bench.catalog commits`, one run, with the writer and a second mirror in one event loop:

| Changes in a batch | Median commit | Changes mirrored a second | Longest pause of the loop |
|---|---|---|---|
| 1 | 1.9 ms | 529 | 3 ms |
| 100 | 3.8 ms | 26,000 | 3 ms |
| 1,000 | 18 ms | 50,000 | 44 ms |
| 20,000 | 321 ms | 56,000 | 59 ms |

Loading 20,000 versions, 10,000 inventories of 50 copies and 30,000 starts took 0.67 s, and paused the loop for at most 23 ms. Subscribers' work is not
in these figures.
