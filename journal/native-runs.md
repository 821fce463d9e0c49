# Moving a run of chunks in one native call

## The problem

The relay of [relay.md](relay.md) moved 2.3 GB/s on 8 cores, 0.4 of a bare loop with no protocol or encryption. It was between two walls. Short frames
took too many turns at the interpreter lock. Frames of 16 MiB went through six passes, each from main memory.

The roofline, in core-seconds a GB with everything in cache on Zen 5: receive 0.2, open 0.07, hash 0.14, write 0.12, read back 0.1, seal 0.07, send 0.18.
That is 0.9 in all, or 9 GB/s on 8 cores. The bare loop leaves out the two ciphers, the read and the copy in its send.

## What the lock allows

Threads that do nothing but encrypt 256 KiB in a loop, giving up the lock for each call, on a virtual machine:

| Threads | 1 | 4 | 8 |
|---|---|---|---|
| GB/s | 11.3 | 15.4 to 26.2 | 5.5 |

Once any thread sleeps on the lock, every release has to wake one, and waking an idle virtual processor takes about 45 µs. So a process gets about 21,000
turns a second however little it does in them. Real turns also run through cold caches, and the relay got about 10,000.

## The options

Runs are of 4 to 8 GiB on 8 cores of a shared Zen 5 host, two each. The host drifted: the bare loop gave between 2.3 and 8.7 GB/s over this hour.

| Design, each on top of the last | GB/s | CPU, s a GB | Peak MB |
|---|---|---|---|
| The ring, with frames of up to 16 MiB | 2.3, 2.7 | 1.9 | 560 |
| No ring. Frames of 2 MiB, with the cipher called from Python and all other steps joined into one native call: four turns a frame | 2.0, 2.1 | 2.0 | 160 |
| The cipher in the native loop too, so one turn for all that arrives in 10 ms | 3.5, 3.7 | 1.5 | 110 |
| A run goes on while chunks are waiting, and returns the thread's clock with it | 5.1, 5.3 | 1.25 | 140 |
| Runs of up to 32 MiB (not kept) | 4.9, 5.3 | 1.3 | 140 |

I expected the second row to reach 6 GB/s, since a prototype with two turns a chunk had reached 10. Its threads spent 65% of their time waiting for the lock.
That row was never committed. What it left behind is the shape of the rest: buffers that belong to one connection, and peers served from the page cache.

Serving from the page cache costs a copy, and a second packing of BF16 (0.05 to 0.09 s a GB). In return the ring, the pool and the table of joined frames are gone.
The loss is larger on ARM, whose codec is the portable one. Sealing straight from a mapping of the file would save the copy, but a failed read would then kill the agent with SIGBUS.

## A cipher that C can call

One core, 1 MiB, in cache, with the other thread of that core probably busy:

| Cipher | GB/s | Verdict |
|---|---|---|
| AES-GCM from `cryptography` | 11 | It exports no C symbols |
| AES-GCM from the system's OpenSSL 3.0 | 2.1 | Too slow, and not every Python has it |
| AES-GCM from Zig's standard library | 1.1 | Too slow |
| AES-GCM; AEGIS-128L, from the libsodium inside PyNaCl | 3.7; 13.9 | It can be reached only through a private module |
| **AEGIS-128L from Zig's standard library** | 12.5 | Shipped. The build has Zig already, and the interface is public |
| AEGIS-128X2 from the same, without VAES | 10.5 | It would need a second build to gain |
| Kernel TLS | | The kernel that we test on lacks it |
| Worker processes, each with its own lock | | Not built. They cost 25 MB each, and descriptors would have to be passed |

AEGIS is RFC 10032. A test compares our frames with libsodium's. The cipher is compiled for AES instructions, and a processor without them stays in TLS records,
as an older agent does. That path calls back into Python from the same loop, so the checks are written once.

## The hash on AVX2

On a Zen 3 host the first build of this design gave only 3.0 to 3.4 GB/s, at 2.1 s a GB. Our BLAKE3 took 0.65 s of that: with AVX2 its sixteen lanes spill
the registers. It had only ever been timed with AVX-512. On Zen 5, held to AVX2, best of 30:

| Hash | GB/s |
|---|---|
| Sixteen lanes | 2.2 to 2.9 |
| Eight lanes | 2.7 to 3.0 |
| The same with Clang kept from merging rotations | 3.1 |
| Zig's standard library, with AVX2; with AVX-512 | 1.9; 2.4 |
| Ours with AVX-512; the `blake3` package | 7.3; 7.3 |

## Fewer wake-ups

A profile of three cold starts put 12% of all processor time in waking threads. A receiver woke for a frame's header, and then for each half megabyte. Within a run it
now sleeps until a whole chunk has come. Alternating, on 8 cores of Zen 5, where the bare loop gave 4.8 GB/s:

| Stripes | Before: GB/s; s a GB | After |
|---|---|---|
| 8 | 3.67, 3.93; 1.35, 1.38 | 4.31, 4.32; 1.14, 1.16 |
| 24 | 3.72, 3.07; 1.40, 1.52 | 3.55, 3.58; 1.33, 1.37 |

Two smaller changes were not timed alone: a mutex around each file's writes, so that threads do not spin on the inode's lock, and one shared view of a fetch's stripes in place of one for each.

## How many stripes

With cheaper runs, 24 stripes became affordable, and links that cap each connection need that many. I first gave them to every large version, and that was wrong for fast links. Single runs:

| Case, over the floor | 8 stripes | 24 stripes |
|---|---|---|
| 4.4 GB from a holder to three, 3 Gbit/s, each connection capped at a twentieth (a busy host) | 2.81 | 1.18; 2.28 on overloaded cores |
| 9 GB from the origin to three, 50 Gbit/s (Zen 3) | 3.42 | 4.54 |
| 6 GB of BF16 from a holder to three, 25 Gbit/s (Zen 3) | 1.26 | 1.47 |
| 9 GB from a far origin, 25 Gbit/s (Zen 3) | 1.27 | 1.30 |

So links of 16 Gbit/s or more keep 8. That is enough for EC2's real cap of 5 Gbit/s, but a fast link with a lower cap is not filled.
Detecting a cap from the reports was not built: stripes that the processor limits also run at equal rates below the link's, and only the sender can tell the two apart.

## What is left

- On Zen 3 the hash is the largest cost, then the three copies in the kernel. A sampled relay on Zen 5 still waited for the interpreter lock for about a quarter of its threads' time.
- In one sample of three starts from the origin, on only 16 cores, one machine ended up reading most stripes while the others waited. Verdicts of slowness probably moved them, since the processor
  held every feed below the link's rate. [native-threads](native-threads.md) mends that.
- New tmpfs pages cost 0.5 to 0.9 s a GB, in the bare copy too.
