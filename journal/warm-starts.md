# Warm starts that wait for no disk

## The problem

Since [resident_copy_on_rotten_disk](bugs/resident_copy_on_rotten_disk.md), every start has its copy read from the disk itself, because a server may lose a sound page or bypass the cache. In 0.6.0 the start waited for that read.
With 4 GB on a disk of 500 MB/s, a start on a copy in memory took 8.1 s, and one that came a second after another took 15 s. A copy that was not in memory was read twice.
Our benchmarks hid it: their disks read at the speed of memory, and their server, `checksum`, is exempt.

## Options

| Option | Verdict |
|---|---|
| Trust a recent read of the disk | It drops the check. The script of that bug rots the disk 10 s before the start |
| Copy the files into private memory, as before a write-back | It doubles the memory, and takes seconds for each start |
| Hold a reference to each page, by splicing it into pipes | Tight, since such a page can be neither split nor reclaimed. But it takes 40 bytes of kernel memory a page, and a pipe of over 1 MiB needs `CAP_SYS_RESOURCE`. The unit lacks that, and so did root on our test machine, where the trial was refused. Not built |
| Lock the pages until the read has passed, and hold direct reads meanwhile | Chosen |

## What we got wrong on the way

**We locked in the launch's last check.** Locking 128 MiB took 0.06 ms in pages of 2 MiB, 1.4 ms in those of 64 KiB and 10.6 ms in those of 4 KiB. That is 11 s for 140 GB, in front of the launch.
The lock now follows the launch, and a look for holes follows the lock. If the mapping has none then, no page has left since it was hashed, so nothing is lost by the later lock. It also took the locks out of the verifier.

**We believed that a locked page stays.** A test on a real disk read rotten bytes under a lock. We then watched seven locked mappings of 128 MiB on a busy machine, on Linux 7.3:

| Written in | Unmapped after 60 s, though locked | By |
|---|---|---|
| 4 KiB | 88 MiB, at 16 MiB each 10 s | Apparently khugepaged, going by the pace |
| 64 KiB | 2 MiB | Compaction, going by the counters |
| 1 MiB, two files | 26 and 36 MiB, in one round | The same |
| 2 MiB, or read in as huge pages | None | |

The pages stayed in the cache, but could now be reclaimed. So the mapper polls its resident size while anything is locked, and maps each hole into a second, locked mapping. Filling the first would forge its proof.
If a page has left the cache, the lock counts as lost. A page would have to be unmapped, reclaimed and read in again between two looks to go unseen, and the read of the disk still follows.
For the same reason a file is now given up only when a tenth of it has left the cache, and not when that much has been unmapped.

**A mapper that outlived its agent hid the rot from the repair.** A repair keeps the chunks that hash right, and read them from the locked pages. It now opens the file as a writer first, and the mapper unmaps before it lets a writer in.

**The seeded model found two more.** After a restart, a damaged copy had no files on record, and so counted as read. And a second pass over the starts cleared the reason that kept a server out of the endpoints.
Reading the code showed a hole of 0.6.0: a server that was ready before its read had passed counted as checked by the next agent.

## What an independent test found

On a real cluster with rot beneath the cache, no offered server read wrong bytes with shared files, a `with` version, overlapping starts of five runtimes, reclaim in its cgroup, a paused mapper or 8 MiB of `RLIMIT_MEMLOCK`. It found these:

- A server that made a held call as it stopped was never let go, and was killed after `stop_grace`. The disk is now read for a stopping server if it is held.
- A ready server that was held missed its health checks, and could be stopped for that. One that was not yet ready was said to be `loading`.
- If the second mapping could not be locked, it was kept, and later locks trusted it. And the thread that looks for holes ended for good if it found no free descriptor.

**The locks ended with the mapper.** A client saw the start leave 11 ms after a kill, in one run, but the agent may be down or slow, and the kernel kills for memory just when it also reclaims. We weighed these ways out:

| Option | Trouble |
|---|---|
| The keeper locks too | The only one in which the lock cannot end before the server. But each start maps every page again, the kernel would kill servers for memory in the mapper's place, and `pin` has no keeper |
| The agent, or a second mapper, locks too | It needs its own search for holes, and is the kernel's next victim |
| A process that shares the mapper's address space | It costs no mapping, but the kernel kills all sharers for memory, and it would keep the leases |
| The keeper freezes the server when the mapper dies | It is only a shorter race |

We built the second mapper, the *twin*. Its troubles were smaller than we had thought: it is the same program, so it has the search for holes already, and `OOMScoreAdjust` in the unit puts
both behind every server, whose keeper sets the score back. It also serves `pin` and containers, which a keeper's lock would not. The test that kills either process under a paused agent now reads right bytes, and the fault test's allowance of 1 s has gone.

Two more changes concern the kernel's own unmapping. A locked mapping now declines huge pages, so khugepaged has no reason to visit it. Of three locked files of 128 MiB, one lost 112 MiB in 75 s without that, and none lost a page with it. The installation also forbids compaction to move locked pages.
That setting is the whole host's, so we have not tried it, and go by the kernel's manual. And a page that was only moved between the launch's check and the lock used to make the start wait for the disk. A test met that once, on a busy host.
Such blocks are now hashed again under the lock.

## The 20 ms that stay open without the host's setting

When compaction splits a large page of a file, the kernel unmaps it from everybody, and nothing maps it again before the mapper's next look. We looked for an ordinary design that closes this without a wait for the disk, and found none.
The figures are three runs each on 256 MiB of ext4, on a loaded host.

| Option | Why it does not do |
|---|---|
| Find out afterwards that a page came from the disk, by the server's count of blocks read or by the page's frame number | The server has used the bytes by then. The read of the disk already finds the rot afterwards |
| Write copies in pages of 4 KiB, which are moved without being unlocked | Writing takes 445 to 602 ms in place of 99 to 146 (with outliers of 448 and 702), and locking 16 to 28 ms in place of 0.1 to 0.4. That is 9 to 15 s before a start on 140 GB is offered. Read-ahead brings a file back in large pages anyway |
| Split the large pages before the lock, with `MADV_COLD` on a part of each | It took 21 to 25 ms, and unmapped all 256 MiB, which ends their proof. Mapping and locking again took 18 to 56 ms, and the whole copy would need a new hash |
| Shield only what lies in pages of 2 MiB, of which we saw none unmapped | Everything else then waits for the disk, and the kernel gives such pages only when it has them |

So the installation's setting stayed the cure in 0.7.0. [Who is shielded](who-is-shielded.md) has what closed it later, and why the lock came back in front of the launch.

## A lost lock that routers cannot hear of

A server that loses its lock leaves the endpoints, which takes a catalog. One that its agent restarts is reached from its launch on, so it went on answering from a disk that had not been read. So did any warm start while the catalog was away.

| Option | Verdict |
|---|---|
| Read the disk before every restart | Each restart waits for a whole read, and ordinary starts stay open |
| Kill the server, and restart it | It costs an engine's start for a mere doubt, and a start outside a deployment would be gone for good |
| The keeper stops all its processes until the disk has been read | Chosen. It is a note in the record like the hold on direct reads, so it outlasts the agent, and missed health checks do not count |

A keeper cannot stop what a daemon runs, so such a server is now restarted only after the read, even with `direct_io = false`. A restarted server's attachments were loaded before their locks, and are now read first too.
A `pin` start and a daemon's first run can still be withdrawn only through the catalog.

## Smaller decisions

- **A mapper outlives its agent** while it has locks. It compares each file with the disk itself and then ends, so no later agent has to find it. The next agent cannot know that it is there, and so keeps the start out of the endpoints for one read.
- **A small copy is still read before its pin,** where a repair saves the start. The limit was 256 MiB, and is now what the disk reads in 50 ms, by its last timed read. A read that was misjudged is given up after a second.
- **Reads share a record of blocks,** with the time at which each came from the disk. That one record lets a check of absent pages count as the read, lets a later start join, and lets a read give way without losing its work.
- **A read that nobody waits for rests** nine times as long as it took. Without that, a machine that gets a warm start every few seconds reads its disk for ever. The price is memory that stays locked for up to two minutes more.

## Figures

`python -m bench.resident_start`, three runs: 4 GB on ext4, the agent's reads held to 500 MB/s by the kernel, so that one read takes 8.0 s. It had four cores of a machine whose load was twice its cores.
The figures of 0.6.0 are from an earlier script of the same kind. Each row shows what one change gains.

| Case | 0.6.0 | Now | By |
|---|---|---|---|
| In memory; the server by hand takes 0.044 to 0.056 s | 8.1 s | 0.081 to 0.145 s, in 18 starts | The lock |
| In memory, 1 s after another start | 15 s | The same | The lock |
| What six such starts read | Not measured | 1.63 copies, spread over 86 s | Joining, and the rest |
| On the disk alone | Two reads | 8.18 to 8.32 s, and 1.00 copies | Counting absent pages |
| On the disk alone, three starts 1 s apart | Not measured | 8.2, 7.2 and 6.2 s, and 1.30 copies | The later two read only what they missed, behind their locks |

Before direct reads could be held, the same server waited 4.06 s for 1 GB at 250 MB/s, and 4.17 s if it came a second after another. So joining alone brings the second start down to one read.

A copy that cannot be resident is still hashed for its pin and again for its launch, though the second pass is from the cache if it fits.

## A mapper that outlived its agent used up the host's process ids

Unrelated tests began to fail with "can't start new thread". A count of threads each second showed a mapper with up to 28,000. Each of its threads starts a
successor on taking a request, and the end of the agent's socket reads as an empty request, for ever. That was harmless while the first such thread ended the
process. Once the mapper stayed to guard locked pages, the chain ran on. An empty request now starts no thread. The first guess, that many small fetches were the cause, was wrong.
