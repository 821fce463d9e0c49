# A pin before the write-back

## The problem

On real machines the pin came 41 s after the last byte, because the copy had to reach the disk first. Where a link is faster than the disk, that
wait is most of a cold start, although every byte is verified and in the page cache.

## Locking the pages was not safe

A write that fails leaves its page clean, so the kernel may drop it and then read whatever the disk has. Our first design, in `17cb042`, had the keeper lock every page, sync the files itself, and kill
the server if that failed. It needed a chain of open files, since the kernel tells each of a failure only once.

But when ext4 cannot allocate the blocks for a write, as on a corrupt file system, it marks the pages as not up to date, locked or not (`mpage_release_unused_pages`), and a read then gives zeros.
We found this in the kernel's source and have not reproduced it. The server could read those zeros until it was killed.

| Option | Verdict |
|---|---|
| Allocate the blocks first | It removes the usual cause, but the same code runs when the file system has shut down, and other file systems have their own ways |
| Hold back `running` until no failure is known | A server that maps its files reads them later |
| Always wait for the write-back | Safe, and four times slower where the disk has a quarter of the link's rate |
| Fetch into a tmpfs, and write the disk from there | Every fetch would pay for a second copy, before we know that the disk is slow |
| Give the server a private copy in a tmpfs | Chosen. It costs one copy and one hash in memory, only when the disk is behind |

The private copy is hashed where the server will read it, so nothing depends on what the file system does or reports. That removed the lock, the chain, the keeper's sync and the kill.

| Danger | Answer |
|---|---|
| Power is lost before the sync | The folder is still in `staging/`, so nothing is listed, and the server died with the machine |
| A page was lost before it was copied | The hash fails, and the server is not started |
| The flush fails while the server lives | The server keeps its private copy. The other is withdrawn like a damaged one, stays untouched until it is unpinned, and lends no file |
| Two unsynced copies share a file, and only one flush is told that its write failed | The agent remembers the file, and any later flush hashes the disk's bytes of it. Before that, the second copy was listed, and a server could start on it with no private copy |
| The agent dies | The keeper needs none. The next agent takes up the flush, and hashes the disk's bytes before it lists the copy, since it cannot know whether the last was told of a failure |
| The folder is renamed under the server | The server has a bind mount, which follows. The keeper tries the staged path and then the final one. No check runs during the rename |
| The memory cannot be reclaimed | It must fit in `memory_bytes` and in what is available. Each file is a mount of its own, so the keeper takes them away at the commit while the server's open folders stay valid. A file that the server keeps mapped stays in memory |

## When it is used

Only if the disk has at least 64 MiB and half a second of work left. With less
there is little to gain. Pods, daemons and the `pin` runtime read the copy by its final path and have no keeper over the reader, so they wait.

We considered renaming the folder first and marking it whole later, which would keep every path stable. But then `copies/` could hold a torn folder after a loss of power.

At first `/v1/copies` left such a copy out, so a running start had no pin in view, and its `model_dir` did not exist. That broke a documented promise on any agent
that may lock memory and whose disk is slower than its link. Now the inventory names these copies apart from the others, in the same commit as the placement or an earlier one.
Nothing is planned on them, and the API shows them only with a pin. We did not put them in the report, since it could drop a copy before the catalog had it as synced.

A symbolic link gives the staged folder its final path, and a restart removes the link unless a pin has survived. The commit unlinks it just before the rename.
Exchanging the two would close that gap, but would leave a link to itself at the staged path, which peers and new servers try first.

The kernel still slows a writer whose dirty pages pass `vm.dirty_ratio`, 20% of the available memory by default. The part of a copy beyond that arrives at the disk's rate.

## Figures

`python -m bench.agent_memory slow-disk` caps the disk at a quarter of the link's rate. With 6 GB at 10 Gbit/s the link takes 4.8 s, and the copy is listed after about 19 s.

| Run | Last byte, s | To the launch | To ready | Over the link's time |
|---|---|---|---|---|
| Copying with 16 threads in pieces of 2 MiB, on a machine of its own | 5.03, 5.12 | 0.12, 0.12 | 0.61, 0.68 | 1.20, 1.24 |
| The same while its host withheld 112 s of processor time | 6.51 | 0.37 | 1.94 | 1.84 |
| With 8 threads and 8 MiB, on 16 cores of a busy machine | 4.96, 4.94, 5.65 | 0.10, 0.15, 0.22 | 0.38, 0.82, 3.38 | 1.13, 1.23, 1.93 |

So the slow disk does not hold up the fetch, which is what we had suspected of the earlier 1.66 to 3.85. The bad runs are slow in every step that needs the processor or new pages, and came with a starved host.
What remains is the private copy, 0.35 s of CPU a GB, and the server's own start, about 0.15 s. For 4 GB the copy took 0.37 to 0.39 s with 16 threads, 0.28 s with larger pieces, and 0.24 to 0.26 s with 8 threads.
Making it while the last bytes arrive would hide most of that, and has not been built.

## Many small files

5,000 files of 4 kB on ext4, on a busy machine, two runs each:

| Way to sync them | Seconds |
|---|---|
| `fsync`, 16 threads | 0.59, 0.76 |
| Start every file's write first, then the same | 0.66, 0.94 |
| The same with 64 threads | 0.86, 1.06 |
| One `syncfs`, then ask each file for errors | 0.10, 0.11 |

We had guessed that starting the writes first would let one journal commit serve them all. It gained nothing. `syncfs` is used from 256 small files on, unless the machine
has so much else to write that it would take longer. Such a version is also read again before its pin, since only 256 files get a lease during the fetch.
That took 1.02 s in four threads and 0.27 s in one, so small files no longer count towards the number of threads.

## Tests

`tests/system/agent/test_real_memory.py` runs real agents on a loop device whose writes fail or whose power is lost. It zeroes a staged page under a server, and follows the server's view through the commit.
`test_memory.py` loses power at every step of the flush on the fake disk.
