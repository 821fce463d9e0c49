# Slow members, and members that return

## A slow minority

With only etcd's leader delayed by 600 ms, healthy controllers answered 503 for 82 s. Heartbeats still arrived evenly, so Raft saw nothing wrong.

Round trips between controllers would miss a slow disk, and a disk probe would miss a slow link. So each supervisor times empty writes through its own
member, and tells the others. A slow follower lags alone. A slow leader makes all lag, and hands over to the quickest. etcd abandons a handover after one election
timeout, which a slow link cannot meet, so the supervisor then pauses its member for 1.1 s and the others elect. The wait before a move grows with the number
of recent elections, since a cluster that is slow everywhere gains nothing from one. They are forgotten once most replicas have been quick for 5 s: without that, a [run of slow faults](fault-testing.md#on-one-host) kept a slow leader for 17 s.

Five controllers on one overloaded host (load 120 to 180 on 32 cores), with proxies that delay Raft's messages from the holders of both leads, and the
controllers' messages to them. Eight callers read and write for 14 s. One run each; no call failed. Slow disks, loss and capped links were not measured.

| Delay | Longest call | Longest that began after 5 s |
|---|---|---|
| 0.15 s | 1.7 s | 1.7 s |
| 0.3 s | 1.5 s | 1.5 s |
| 0.6 s | 2.0 s | 2.0 s |
| 0.9 s | 3.6 s | 0.5 s |
| 2 s | 1.0 s | 0.4 s |

A lossy link stalls too few test writes to show, so each controller also reads the kernel's counts for its connections to the others (`net/loss.py`). Retransmissions alone mislead.
On loopback, with a peer that read every 0.2 to 0.5 s, the kernel repeated 5 to 15% of the segments as probes for a delayed acknowledgement. The peer reported each as a duplicate, so those are subtracted.

| Share of 25 s judged lossy; two connections, 30 small writes a second, one run each | Retransmissions | Less duplicates |
|---|---|---|
| No loss, peers that read every 0.5 s | 22% | 0% |
| 5% loss | 100% | 98% |
| 10% loss | 100% | 100% |

## Reopening

I suspected the 15 s after which leaderless members restart. The cause was in etcd: a new member serves clients only once it has applied the entry that announces it. When it joins
by snapshot, that entry is usually inside the snapshot, and etcd sends another only after 6 s. Members join one at a time, and five need three joins. A young catalog has no
snapshot, so tests never saw it. The supervisor now restarts a learner as soon as its snapshot is in place. It has never answered, so it cannot have been promoted.

| Five controllers, 250,000 ended starts, busy host | Seconds to reopen, three runs |
|---|---|
| Before | 17.9, 22.2, 22.5 |
| With the restart | 8.6, 10.2, 9.2 |

That misses the aim of 5 s. The founder takes 3.5 s and each join 1.7 s, of which 1 s is etcd indexing every key twice. Promoting a learner once its
snapshot is on disk would overlap the joins, for an estimated 6 s, but it changes the rule that safe rejoining rests on. Fewer keys of history would help in proportion. [Resuming a quorum](reopening.md) later made the joins unnecessary.
