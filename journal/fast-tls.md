# One agent on a fast link

## The problem

The aim was encrypted relaying at 3 GB/s on 8 cores. Probes had the `ssl` module at 0.8 GB/s on one thread and 0.4 on
eight, because every 16 KiB record gives up the GIL and queues to get it back. Installing must need no compiler, and the
cipher protocol must be a standard one.

Figures are from `bench/relay.py --gib 8` on a quiet 32-core EPYC virtual machine with OpenSSL 3.0.19. The relay has 8
cores; it receives, checks, writes to tmpfs and forwards every chunk. "Shared" marks a machine under heavy other load.

## Options

| Option | Verdict |
|---|---|
| The `ssl` module in threads | What we had |
| The `ssl` module in worker processes | Built as a bare loop only. The real thing would share the shelf, the caps, the plans and the store's leased descriptors across processes, and cost 8 interpreters an agent |
| Kernel TLS | This kernel lacks it (`tcp_available_ulp`), so it could not be tested |
| A TLS handshake, then our own AES-GCM frames | Not built: that is a new cipher protocol |
| A C extension | Not built at first: it needs a compiler, or a wheel for each platform |
| OpenSSL's own filters through `ctypes` | Shipped in 0.1.0; since replaced, see "A native loop" |

`SSL_write` already loops over records, but `SSL_read` returns one at a time. The trick is OpenSSL's buffering filter:
placed above TLS, it keeps reading until the caller's buffer is full, so a chunk is one call. A second one below TLS
turns 17 records into one system call. It is ordinary TLS 1.3, and the tests run it against the `ssl` module.
Turning encryption off just steps down the chain, so both modes are one code path.

Two traps. A socket with a kernel timeout fails with `EINTR` on any signal, even the one that resumes a paused process,
so calls are repeated; a test sends a signal every millisecond. And freeing a TLS filter writes a closing alert, perhaps
to a descriptor that has been reused, unless the shutdown is quiet.

The cost is a dependency on the system's `libssl.so.3`.

## Results

The last run of 0.1.0. Its host was busier than on the earlier one, as the bare loop shows.

| Way | Runs | GB/s | CPU, ns a byte | Peak MB | Longest stall of the event loop |
|---|---|---|---|---|---|
| Encrypted | 3 | 1.18 (1.18-1.20) | 3.73 (3.62-3.85) | 86-96 | 30-38 ms |
| Encrypted, with OpenSSL 3.6.5 | 2 | 1.26-1.27 | 3.26-3.27 | 89-94 | 18-21 ms |
| The same service on the `ssl` module | 1 | 0.21 | 8.9 | 83 | 12 ms |
| Unencrypted | 3 | 1.47 (1.47-1.51) | 2.13 (2.06-2.15) | 66-73 | 19-25 ms |
| libtorrent, unencrypted, `pread` storage | 1 | 0.57 | 3.29 | | |
| The bare loop, unencrypted | 3 | 4.26 (4.17-4.33) | 1.34 (1.32-1.36) | | |

The earlier run, once each, with 1 MiB chunks but for the first row:

| Way | GB/s | CPU, ns a byte |
|---|---|---|
| Encrypted | 1.60 | 3.29 |
| Unencrypted, before it used `sendfile` | 1.63 | 1.98 |
| libtorrent with mapped files, and a sink writing to fresh pages | 0.21 | 4.61 |
| The bare loop | 5.59 | 1.20 |
| The bare loop on `ssl`, in 8 processes | 2.86 | 2.61 |

The new stream is 5.7 times as fast as the old one, but **both aims were missed**: encrypted relaying reaches 1.2-1.6 GB/s,
not 3, and unencrypted relaying takes 0.65 of the CPU of libtorrent's better storage, not half.

The cipher is not the limit: a faster OpenSSL gained 7%, and only 4.4 of the 8 cores are busy. Turns at the GIL are the
likely one, since the rate rose with every step below that removed some; I did not time the waits themselves. Worker
processes are the next thing to build, but even their bare loop, with no protocol and no second read, stopped at 2.86.

## Following the bottleneck

The first run on the new stream was a disappointment: 0.78 GB/s (0.75-0.79), and only 1.08 without encryption, beside 5.11
for the bare loop. Under 4 of the 8 cores were busy, and a profile of the GIL's holders showed no hot Python line, only the
places where it changes hands. A chunk passed it about 14 times, against 4 in the bare loop.

| Step | Encrypted, GB/s | CPU, ns a byte | Peak MB |
|---|---|---|---|
| 1 MiB chunks, three runs | 0.75-0.79 | 4.0-4.3 | 67 |
| Each stripe starts in another file, three runs | 0.73-0.86 | | |
| Files kept open as the agent's store keeps them, 4 fewer turns; one run | 1.34 | 3.38 | 68 |
| 2 MiB chunks; one run | 1.60 | 3.29 | 95 |
| 4 MiB | 1.85 | 3.32 | 141 |
| 8 MiB | 2.14 | 2.96 | 228 |

Files of 2 GiB and more now have 2 MiB chunks. Each connection holds a chunk, so with 4 MiB three versions at once would
take an agent past 300 MB.

| Wrong guess | What happened |
|---|---|
| Stripes queue for one file's write lock | Spreading them over the files changed nothing at this rate on tmpfs. It stays, since it is free |
| `sendfile` will cut the CPU of unencrypted relaying by a third | 1.59 times the bare loop's, against 1.65 before; within the noise |
| Leaving the authority's certificate out makes handshakes much cheaper | 7.4-7.7 ms for both ends against 6.9-8.3 (shared). OpenSSL 3.6 takes 1.6-3.0 with either stream |
| A frame's header can be read without giving up the GIL when bytes are waiting | Waiting bytes may be half a record, and then the whole agent would block. Dropped before it ran |

For the small chunks of a large burst, both ends of a stream together take 1.2-1.5 ns a byte against 1.4-1.6 (256 KiB, shared).

## A native loop

Commit b18e873 is the design above, and has the `ssl` stream as `bench/rivals/ssl_stream.py`.

The GIL was a guess until its waits were timed, by wrapping `pthread_cond_timedwait`, which nothing else in the process calls. Relaying
8 GiB encrypted, the 16 threads waited for it 35,000 times, for 31 of their 56 seconds. Python itself was 5% of the CPU. Each hand-over
wakes a sleeping core of a virtual machine, and the waiters pass it on one after another. Waking threads, for the GIL or for a socket, was
8% of the CPU encrypted and 17% unencrypted.

The `ziglang` package removed the objection to C: pip fetches the compiler for the build. `pump.c` is a plain library with no Python or
OpenSSL headers, so it needs no development packages. A test installed it with nothing on `PATH`. The library's name holds a checksum of its
source, so a checkout refuses a stale build instead of crashing in it.

| What it does | Why |
|---|---|
| Reads a header, and the body if the header is the expected one | One turn instead of two |
| Reads, encrypts and sends a chunk in slices of 128 KiB | One turn instead of three, the bytes stay in the cache, and a connection holds no chunk |
| Sets `SO_RCVLOWAT` to what it lacks, for 20 ms at most | The unencrypted sink woke 9,000 times instead of 72,000-80,000, and the sender pays for those |

Turns fell from 8.7 a chunk to 5.4. Then the cipher was the largest item, at 30%. The earlier finding that a faster OpenSSL gains only 7%
had been true only while the GIL hid it. Debian 12's OpenSSL encrypts at 4.9 GB/s a core, and the one inside `cryptography` at 16.9, since it
uses the wide AES instructions. pyOpenSSL reaches that one, but not its buffering filter, so each record is now a system call, joined into
packets by `TCP_CORK`. That is still a gain, and a handshake costs 1.6-2.9 ms for both ends instead of 5.0-6.5 (shared). It also ended the
table of `ctypes` signatures and the need for `libssl.so.3`. The price is two private names, for which pyOpenSSL's versions are capped.

Hosts differ by a factor of two from hour to hour, so compare only within a group. Three runs of each, alternating:

| Group | Code | Encrypted, GB/s | ns a byte | Unencrypted, GB/s | ns a byte |
|---|---|---|---|---|---|
| Quiet; the bare loop 5.25-6.30 GB/s | b18e873 | 1.56-1.70 | 3.32-3.54 | 1.84-2.18 | 1.74-1.92 |
| | Native loop (3db1ea2) | 2.01-2.12 | 2.90-3.00 | 3.14-3.53 | 1.37-1.51 |
| Shared; the bare loop 6.07 | Native loop (64f2292) | 2.52-2.68 | 2.14-2.21 | 3.55-4.32 | 1.15-1.46 |
| | With the newer OpenSSL | 2.95-2.98 | 1.83-1.92 | 3.49-3.81 | 1.36-1.41 |

In an hour when the bare loop did 10.4 GB/s, the native loop alone gave 3.04, 3.64 and 3.45, the first under a profiler.
The final figures, in 0.3.0's `docs/performance.md`, are from another such hour: they meet both aims, which a slow host misses.

Small chunks gained little. 33 machines of the standard burst, old and new side by side (shared), took 28.1 and 36.7 CPU-seconds before the
native loop and 27.6 and 36.0 with it; the newer OpenSSL took off another 2-5% in three pairs. There Python is 38% of the CPU, spread over
some fifty small functions that run with cold caches.

| Not taken | Why |
|---|---|
| `SCHED_BATCH`, so that a waking thread does not preempt the GIL's holder | Preemptions fell to a quarter, and the rate did not move (3.45 against 3.64) |
| Encrypting from a mapping of the file | A bad sector would kill the agent with SIGBUS |
| Writing a chunk as it arrives, and checking it afterwards | Saves one turn, but unchecked bytes would reach the disk. Not built |
| BLAKE3 in the native loop | Saves two of the receiver's three turns, and is the next step. The `blake3` package offers no C interface, so it means a second implementation of the hash. Not built |
| Chunks of 4 MiB | Released agents cannot re-read them, and 32 of them take too much of the memory |

What limits it now is still the GIL, at 21 of 52 thread-seconds with 5.6 of the 8 cores busy, and then the kernel's copies. Unencrypted, on the
slow quiet host, the bare loop itself takes 0.43-0.49 of libtorrent's CPU, so half leaves a protocol next to nothing.

## A version of 20 GB

`bench/large_version.py` publishes 20 GB to a local cluster and starts it cold on two machines (shared, one run each).
Both servers checked every byte.

| | Publish | Fetched | Running | The origin's reader | The other agent |
|---|---|---|---|---|---|
| First run | 36 s | 167 s | 177 s | 620 MB | 51 MB |
| With one heap | 21 s | 99 s | 107 s | 235 MB | 58 MB |

Reads of the origin hold 96 MiB at most, so I blamed finished futures kept alive by a reference cycle. Freeing their
buffers by hand changed nothing (296 and 285 MB for a 1.2 GB version). The cause was glibc, which gives each of the origin
client's threads a heap that keeps its freed buffers. With one heap that took 153-187 MB; with a fixed mmap threshold 178 MB
but more CPU; with 4 client threads 257 MB. The times say little, since the machine's load varied.
