# Sealed frames instead of TLS records

This supersedes the native loop of `fast-tls.md`.

## The problem

0.3.0 passed pointers to OpenSSL's `SSL_read` and `SSL_write` into C. They have no public names in pyOpenSSL, so its versions were capped,
and with them `cryptography`'s security updates. TLS also costs a system call for each 16 KiB, and a frame had to be as long as its chunk,
which left no room for packing.

## Options

Rates are of a prototype relay in C on 8 cores, which has no failure handling.

| Option | GB/s | Verdict |
|---|---|---|
| TLS records, a call for each, as in 0.3.0 | 5.9 | Needs the private names |
| TLS records, buffered | 6.4 | pyOpenSSL cannot reach the buffering filter |
| A TLS handshake, then AES-GCM over whole frames at each hop | 8.0 | Chosen |
| Sealing each chunk once for the whole burst | 8.7 | Does not pay for sharing a key among machines |
| Kernel TLS | | The kernel that we test on lacks it |

The construction is TLS's own with longer records: a key for each direction from the exporter (RFC 8446, section 7.5), a counter for
the nonce, and the header as associated data. There is no rekeying, so a connection that carried 800 GB would be about twice past
TLS's own conservative limit for one key; a connection normally carries one stripe.

The protocol is chosen by ALPN. A field in `Hello` would have cost a round trip, and 0.3.0 ignores ALPN in both roles. It is served by
pyOpenSSL's public calls, a record at a time: a chain of new, old and new agents moved 200 MB in 1.1 s on a busy machine.

## Turns at the interpreter lock

Neither `cryptography` nor `blake3` has a C interface, so one native call for a whole run would need a second copy of both. Instead the
calls that can cover a run do: receiving, writing, reading and sending. Sealing, opening and hashing remain, so a relayed chunk takes
3 turns and 4 for each run, against 5.4 before. A run never waits to fill. It takes only the frames that have arrived whole, and no
more than arrive in 5 ms, so a slow link still forwards each chunk at once.

## What it cost

These runs shared their machine with much other work, so they show only that nothing is far worse.

| Case | 0.3.0 | Sealed frames |
|---|---|---|
| `bench/relay.py --gib 2`, all three machines on 4 cores, in turn: GB/s | 0.52, 0.61, 0.66 | 0.57, 0.41, 0.66 |
| The same: the relay's CPU, ns a byte | 1.90, 1.76, 1.66 | 1.55, 1.81, 1.34 |
| `bench/fanout.py standard-burst` on 33 machines, side by side: p99 over the floor; CPU-seconds | 1.025; 48 | 1.025; 59 |
| `slow-machines` on 22 | 1.038; 25 | 1.035; 31 |

So slow links cost a fifth more CPU. In a chain of four capped relays, turning the encryption off won back 0.11 s of the 0.15-0.19 s
by which it exceeded 0.3.0's 0.88 s, and turning the write-back off 0.04 s. The state machine made no clear difference. I had expected
the opposite. The likely cause is the cache: a chunk now passes four cold buffers where TLS worked in small warm slices. Sealing in
place would halve that, but `cryptography` does not promise that its input and output may overlap.

A connection now holds a whole frame twice, sealed and plain. With 42 versions arriving and 96 peers that never read, the service
peaked at 590 MB, where it had stayed under 200.

`sendfile` for unencrypted transfers went: it had gained nothing measurable, and a codec needs the bytes in memory.
