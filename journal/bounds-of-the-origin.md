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

Sending has 32 buffers of 8 MiB, which are used again. When all are out, a connection gets a fresh mapping of a sixteenth of what is left of 128 MiB, and never less than 32 KiB. Busy connections return theirs all the time, so
N of them settle at about 128 MiB / (N + 16) each. Nobody waits for a buffer, since its holders may be stalled for minutes. Uploads have a smaller pool of their own.

Sending straight from a mapping of the file needs no buffer, but a bad block would then kill the process with SIGBUS.

The cost is in rate with very many readers, whose shorter turns each need the interpreter lock. `python -m bench.transfer.origin_readers` on 32 cores of an AMD EPYC, three runs in turns with 0.9.0:

| Readers | 0.9.0, GB/s | Bounded, GB/s | 0.9.0, peak MiB | Bounded, peak MiB |
|---|---|---|---|---|
| 16 | 7.6, 7.9, 8.0 | 7.6, 7.8, 7.5 | 164 | 166 |
| 128 | 2.7, 3.3, 3.3 | 2.3, 2.4, 2.3 | 660 to 853 | 401 to 403 |
| 1,024 | 1.9, 2.9, 2.9 | 1.1, 1.2, 1.2 | 1,718 to 3,138 | 458 to 460 |

The readers are Python threads on the same host, and share its cores.

## Folders

A thread that waits for a hung disk cannot be ended, so the only defence is to admit fewer. Telling such a request from one that waits for its caller or for the throttle would need a watch on every call to the disk.
Two plain counts need none: a folder's writes take at most a quarter of the connections, and one of two folders at most three quarters. The price is a 503 for the 1,025th write at once, which callers repeat.
