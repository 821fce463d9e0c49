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
| The `ssl` module in threads | What we had. Kept as `bench/rivals/ssl_stream.py` |
| The `ssl` module in worker processes | Built as a bare loop only. The real thing would share the shelf, the caps, the plans and the store's leased descriptors across processes, and cost 8 interpreters an agent |
| Kernel TLS | This kernel lacks it (`tcp_available_ulp`), so it could not be tested |
| A TLS handshake, then our own AES-GCM frames | Not built: that is a new cipher protocol |
| A C extension | Not built: it needs a compiler, or a wheel for each platform |
| OpenSSL's own filters through `ctypes` | Shipped |

`SSL_write` already loops over records, but `SSL_read` returns one at a time. The trick is OpenSSL's buffering filter:
placed above TLS, it keeps reading until the caller's buffer is full, so a chunk is one call. A second one below TLS
turns 17 records into one system call. It is ordinary TLS 1.3, and the tests run it against the `ssl` module.
Turning encryption off just steps down the chain, so both modes are one code path.

Two traps. A socket with a kernel timeout fails with `EINTR` on any signal, even the one that resumes a paused process,
so calls are repeated; a test sends a signal every millisecond. And freeing a TLS filter writes a closing alert, perhaps
to a descriptor that has been reused, unless the shutdown is quiet.

The cost is a dependency on the system's `libssl.so.3`.

## Results

The last run, of the code as shipped. Its host was busier than on the earlier one, as the bare loop shows.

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
