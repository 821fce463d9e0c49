# Verify before the pin

**Problem.** A server may start only on a copy that matches its manifest byte for byte. A copy was right when it was fetched,
perhaps weeks ago. At 140 GB, reading it again is most of a warm start, so it matters whether that is needed and what it costs.

All figures are from a shared 32-core VM with a load average of 50 to 190. Differences under about 20% are noise.

## Re-read, or trust change times and scrub

`python -m bench.warm_start --cap RATE` at `17cb042`: 2 GB in four shards on ext4, reads capped by the kernel, median of three, from the
request to `running`. "Trusting" is a start within 60 s of the last read, when the agent only compares stamps: exactly what the
other design would do every time. The checksum server reads its shards in parallel; the serial one reads one after another.

| Page cache, disk | Server | By hand | Re-reading | Trusting |
|---|---|---|---|---|
| Empty, 400 MB/s | checksum | 5.09 s | 5.51 s (1.08x) | 5.18 s (1.02x) |
| Empty, 400 MB/s | serial | 5.72 s | 5.87 s (1.03x) | 5.50 s (0.96x) |
| Empty, 1 GB/s | checksum | 2.14 s | 2.34 s (1.09x) | 2.55 s (1.19x) |
| Empty, 1 GB/s | serial | 3.09 s | 2.71 s (0.88x) | 4.94 s (1.60x) |
| Full | checksum | 0.21 s | 0.34 s | 0.25 s |
| Full | serial | 0.48 s | 0.64 s | 0.67 s |

A later series on 11 cores of its own had the serial server at 1 GB/s take 1.84 s by hand, 2.45 s after a re-read (1.33x) and 3.48 s trusting (1.89x).
The slow trusting runs were [the machine's doing](#why-skipping-the-re-read-looked-slower), and the re-read had [a fault of its own](#small-pages).

With an empty cache the re-read takes the place of the server's own disk read, and what it adds is the server's pass over cached
pages. With a full cache it adds about 0.1 s for 2 GB. The sum is disk time plus the server's cached time, so a server that is
about as slow as the disk loses most: up to 2x in theory, where by hand the two would overlap. A model larger than memory is
read from the disk twice.

Trusting stamps catches every write through the file system, even one that restores the size and modification time. It cannot
catch rot, a restored disk image, or a torn write after a loss of power, until the scrub comes round: 3.5 days on average at the
default period. That is a wrong answer to save under a tenth of a start, so **we re-read**, and keep the scrub only so that idle
copies are repaired before anyone waits for them.

It also makes a restart cheap and simple. Freshness lives only in memory, so a new agent believes nothing, reads nothing at
start-up, and re-reads each copy when it is first wanted. From `restart` to a server run and stopped, with 50 copies: 0.37-0.83 s.

## Why skipping the re-read looked slower

We suspected the read-only mount or our advice to the kernel. It was neither: the same server, with no Weightline on the path, shows it. Its kernel time gives it away.

| The page cache was emptied (2 GB, 1 GB/s, three runs) | Seconds | In the kernel |
|---|---|---|
| Just now, after the same server had filled it | 2.04, 2.23, 2.33 | 0.29, 0.64, 0.64 |
| Just now, after a parallel re-read had filled it | 2.46, 2.29, 2.39 | 1.09, 0.68, 0.80 |
| Six seconds ago | 2.87, 2.71, 2.69 | 1.72, 1.69, 1.64 |

This virtual machine reports free pages to its host after 2 s, and that fits: the next use of such a page faults in the host. One thread pays for that in full, and
our parallel re-read hides it. The benchmark always ran "by hand" after a serial server and "trusting" after a re-read. It now touches free memory before each run
(`bench/memory.py`). That helps but is no cure while others use the machine. In a mixed order, eight runs by hand took 2.04 to 3.01 s and six trusting
ones 2.09 to 2.94 s, the slowest of each with 1.7 and 1.4 s in the kernel, and the agent added 0.06 to 0.10 s to the server's own time.

So the honest comparison is with the best runs by hand, which take the disk's 2.0 s. In a calmer hour five runs each took 2.02-2.03 s by hand and 2.05-2.07 s trusting.
With `--untouched`, which lets the memory lie free, by hand took 2.97 s and trusting 2.73 s, and the re-read won with 2.36 s (one run).

## Small pages

The kernel's read-ahead starts each open file with small pages and enlarges them as reading goes on. Each of our spans opened the file anew, and ended after two or
three windows. The server then got 2 GB in small pages. Ranges of three runs, by 11 threads, each 2.0 s on the disk:

| The cache was filled by | CPU to fill it | Then one serial read, hashed | Then mapping every page |
|---|---|---|---|
| The server itself | | 0.32-0.37 s | 0.017-0.023 s |
| Spans of 29 MiB, as before | 0.70-0.94 s | 0.40-0.48 s | 0.18-0.25 s |
| Spans of 160 MiB | 0.46-0.54 s | 0.35-0.41 s | 0.044-0.048 s |
| Mapping each whole span with `MADV_HUGEPAGE` first | 0.49-0.56 s | 0.32-0.34 s | 0.011-0.013 s |
| **The same for a span's first page only** | 0.66-0.80 s | 0.35-0.40 s | 0.031-0.035 s |

Long spans make progress, cancelling and the sharing of work coarse. A mapped span counts as the agent's memory, up to 64 MiB for each reader. One huge page at the
start is enough for read-ahead to carry on in that size. `MADV_POPULATE_READ` returns an error where touching a bad sector would raise SIGBUS.

What is left is arithmetic: the disk's 2.0 s, the server's 0.3 to 0.4 s over cached pages, and under 0.1 s of ours. To overlap the first two, the server would
have to run before the last byte is checked, with its reads held back by fanotify or FUSE. Promise 1 says that it does not start before then, so we did not build that.
The serial server now takes 1.17x (2.36-2.46 s in five runs); in a busier series it took 1.22x.

## Verifying under a server that maps its files

`verify` and the scrub dropped a file's pages and read it through the cache. Our test servers read, so this looked right. llama.cpp maps its model, mapped
pages cannot be dropped, and `verify` took 1 MB of a 145 MB copy from the disk. We put the agent's directory on a loop device and flipped a bit in the image under
a running `llama-server`. 0.2.0 called the copy sound, and the bit stayed wrong.

Both now use `O_DIRECT`, which also stops the scrub from emptying the cache of a copy that is in demand. That needs a second change: a repair hashes what is there to
learn which chunks to fetch, and the cache would show it the good pages. So a fetch first drops the cache of any file that it finds. The same experiment now reports
the damage, and the disk is right a few seconds after the server stops.

The flag alone was not enough. ext4 with `data=journal` accepts it and reads the cache: `verify` took none of 14 MB from the disk, where 0.2.0 took all.
A direct read of one byte must fail, so where it succeeds the pages are dropped as before.

## Threads or processes

We guessed that threads would scale, since both `preadv` and BLAKE3 release the interpreter lock. 2 GB, median of three:

| Readers | Cached | Not cached, no cap |
|---|---|---|
| 1 thread | 0.38 s | 0.90 s |
| 4 threads | 0.15 s | 0.76 s |
| 16 threads | 0.31 s | 0.75 s |
| 8 processes | 0.10 s | 0.67 s |
| 15 processes | 0.09 s | 0.58 s |

Each MiB takes the lock twice, and on a busy machine its holder is often not running. With 16 threads (commit da4d9c3) a warm
start from a full cache took 0.96 s; with processes, 0.34 s. Reads of 640 MiB or more now go to short-lived workers, which also
leaves the agent's event loop alone; smaller ones use at most four threads. Mapping the files would halve the hand-offs, but a bad
sector would then kill the agent with SIGBUS.

## Holes in "recently read"

Random orders and faults on a fake disk (`tests/simulation/agent/test_random_lives.py`), and thinking about what they showed, found these.

| Hole | Fix |
|---|---|
| A write between the pin and the launch, which can be minutes apart while the catalog is down | The same check runs again just before the launch. It is normally a few `stat` calls. |
| Linking a shared file into another version moves its change time, so the agent took the new time on trust, and with it any write of the same moment | A read lease covers the linking, and the modification time must not have moved |
| A write to a file that is still being fetched: its chunks were hashed before they were written, and the fetch moves the stamps anyway | A write lease on the fetch's one descriptor |
| A manifest on disk that rotted, or came from another cluster, would have been verified against and repaired towards | It carries a checksum, and is compared with the catalog's before each pin |

For the third we first weakened the test and documented the gap. That was wrong: flipping a byte in every unpinned file is a
fault that we claim to survive. The options were:

- Read everything back after the fetch. Sound, but a whole extra pass on the path of every cold start (by arithmetic, 7 s on 47 s
  for 140 GB at 20 GB/s, if it is all still cached).
- inotify. It cannot tell a foreign `truncate` from our own writes, and a user gets 128 instances by default.
- Compare change times around each of our own writes. Blind during the write itself.
- A lease. The kernel breaks it on any foreign open or truncate, and refuses it if the file is open already. Either way the file
  is simply read again, so the clean path reads nothing twice (a test checks the counter). Its cost: a program that opens an
  arriving file waits for the agent's signal handler, or 45 s if the agent is frozen.

One change to that test's checker stayed. It counted a file as known bad from the moment that another, unfinished read had
passed over the rot, which the state machine cannot know; it now counts from the end of that read (3 seeds in 1,000).

What remains is a change that moves no time stamp, within 60 s of a read or under a running server. [The memory tier](memory-tier.md) later ended the rule of 60 s. At first we kept them:

- Rot on the disk reaches a server only if the checked pages also leave the cache in that minute. Re-reading for every start would read those same cached pages.
- No design closes the gap between the last check and the server's own read, which for 140 GB is itself tens of seconds.
- A write through a shared mapping is the other way. On ext4 it moved the change time; on tmpfs, when the page was read first, it did not. It takes a program
  with the agent's own rights, and servers cannot do it. A read lease on every fresh file would catch it, but would hold up any writer for 45 s while the agent is frozen.

A fault run showed another cost of leases. On a full disk, the traceback of the failed write kept the lease, and so the half-written file's descriptor, until Python's
collector came by. The file was deleted and its space given to the next fetch, which took the disk 17% over its cap. A fetch that does not finish now points its descriptors at
`/dev/null`. Closing them could have left a late thread writing to a reused number.
