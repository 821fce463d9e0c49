# Bounding what reaches etcd

One legal request, 5,000 refused replicas with 2 kB of labels, made a log record of 13 MB. etcd 3.4.16 wrote it and could not read it back, so the
catalog stayed closed after the next full restart. Refusing that request is not enough: a dead rack, a large deployment or a mass move makes
such a batch with no request behind it.

## Large commits

| Option | Verdict |
|---|---|
| A budget in each place where the scheduler writes | Every future loop must remember it, and one that forgets loses the catalog |
| Cut the batch at points that the scheduler marks | Each prefix must be a state that a new leader can go on from, which nothing checks |
| **Store the parts, commit with a marker, then apply them** | Chosen. It is atomic for any batch, and the scheduler knows nothing of it. It writes twice, but only above 6 MiB |

Every commit compares the marker as well as the fence, so a successor finishes the parts before it can write. Mirrors hold the parts back until
the last.

Release 0.3.0 ignores the marker. At first one of its controllers could take over in the middle of a staged commit, which was then left half applied. It compares the fence
by its bytes, so the marker now comes with a fence that has one more field. That reads as the same fence and matches no comparison. The price is a wait: if the only upgraded
controller dies inside a commit of over 6 MiB, nobody leads until it is back or another has been upgraded.

## Logs that are unreadable already

Emptying the record is not enough, for two reasons. etcd's database may lag its log, so the record and all later commits are made again under their fences. And a
member that joins replays the log unless there is a snapshot, so the repair runs once with a snapshot after every entry.

No supported call can do this, nor what `wal.commit_tail` does: `--force-new-cluster` drops acknowledged entries beyond the commit index on disk, and a
snapshot needs a running member. So untested series of etcd are refused.

An oversized request also wedged the connection: after etcd 3.4.16 had refused a few hundred, even `Status` timed out on it. The client now refuses to send one.

## The quota

At its quota etcd refuses any transaction with a put, and a stop is one. So etcd gets half as much again as the catalog may use, and the leader refuses new
work at 75%. Keys must last a day, so they cannot be deleted early. Instead a key stores its ids as a first id and a count, which makes it the same size for any request.

## Memory

With 365 purged versions of 2,000 files, a restarted controller took 218 and 307 MiB in two runs, against 87 young, although the manifests had left the mirror.
The founder's check reads every page, and each gRPC thread's heap kept its peak. `malloc_trim` alone gave 211 MiB, and with a single heap 89.
