# What bounds the own origin

The own origin has a thread for each connection, and 4,096 connections. Nothing else was bounded. Five bugs followed: [silent connections](bugs/silent_connections_shut_the_origin.md),
[unfinished headers](bugs/unfinished_requests_fill_the_origins_memory.md), [slow readers](bugs/slow_readers_fill_the_origins_memory.md), [a hung disk](bugs/hung_second_disk_shuts_the_origin.md) and
[a late one](bugs/origin_never_serves_a_disk_that_is_mounted_late.md). Only the chosen designs were built. The others were rejected on paper.

## Callers with no token

A connection is a stranger until it shows a valid token, and at most 1,024 are. At that limit, or when all connections are taken, the oldest quarter is closed: those that have had 5 s, and those of an address with over 64.

| Other option | Why not |
|---|---|
| A short time limit for every stranger | At 5 s, a flood lets 200 connections a second through a kernel queue of 4,096, so a machine waits 20 s. A shorter limit cuts off far sites, and everybody under load |
| Closing the oldest, whoever it is | In a burst, sound handshakes would displace each other |
| A limit for each address | A flood from behind the machines' own address translation would shut them out |

A flood from hundreds of addresses that keeps the kernel's queue full still slows new connections. Those that have shown a token are not touched.

## Buffers

Sending has 16 buffers of 8 MiB, 112 of 1 MiB and 768 of 128 KiB, which are all used again. A connection takes the largest that is free, and never less than 32 KiB. Nobody waits for a buffer, since its holders may be
stalled for minutes. Another 64 of 1 MiB are only for bytes that the socket has room for, so no slow reader keeps one. Uploads have a smaller pool of their own.

Sending straight from a mapping of the file needs no buffer, but a bad block would then kill the process with SIGBUS.

The cost is in rate with very many readers, whose shorter turns each need the interpreter lock. These are GB/s of `python -m bench.transfer.origin_readers` on a quiet machine of 32 cores. Each design ran in turns with 0.9.0,
whose figures from the same turns are in brackets.

| Design | 128 readers | 1,024 readers | Peak MiB |
|---|---|---|---|
| 32 of 8 MiB, and then a fresh mapping for each turn, booked under a lock | 2.3, 2.4, 2.3 (2.7, 3.3, 3.3) | 1.1, 1.2, 1.2 (1.9, 2.9, 2.9) | 460 (3,138) |
| Three sizes that are used again, with no lock | 3.2, 3.6, 3.2 (2.2, 3.0, 3.0) | 1.8, 1.8, 1.8 (1.3, 2.6, 2.7) | 446 (2,870) |
| The same with 4 MiB as the largest, and 192 KiB as the smallest | 2.7, 3.1, 3.1 | 1.6, 1.7, 1.7 | 413 |
| Three sizes, and the buffers for a socket's room, as shipped | 3.2, 3.1 (2.1, 3.3) | 2.1, 2.0 (1.8, 3.1) | 479 (3,451) |

With 1,024 readers a turn now moves about 500 kB, where 0.9.0's moved 8 MiB. The rest of the gap is probably those turns. Closing it would take native code that reads and encrypts without the lock.
The readers are Python threads on the same host, and share its cores.

## Folders

A thread that waits for a hung disk cannot be ended, so the only defence is to admit fewer. Telling such a request from one that waits for its caller or for the throttle would need a watch on every call to the disk.
Two plain counts need none: a folder's writes take at most a quarter of the connections, and one of two folders at most three quarters. The price is a 503 for the 1,025th write at once, which callers repeat.
