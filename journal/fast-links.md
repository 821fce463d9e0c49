# Fast links: more stripes, and huge pages for the origin's buffers

**The problem.** A stripe has one receiving thread, which relays about 0.8 GB/s, and a fast link always got eight. So no machine could pass 6 to 9 GB/s, whatever its cores. And a fetch from the origin cost 1.25 core-seconds a GB, against a target of 1.0.

All figures are from a quiet virtual machine with 32 cores, over loopback, three runs each.

## Huge pages

The origin's client takes a buffer from glibc's heap for each range, and a fetch at 50 Gbit/s faults in a gigabyte of them. `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` fixes that, but must be set before the process starts,
applies to all of Python's memory in an idle agent too, and passes to servers. So commit `7309edad` grew the heap by untouched room once ranges arrived at 100 MB/s, advised huge pages for that room alone, and took the advice back after the fetch.

`bench.transfer.cold_start --size 4.3GB --gbit 50 --touch --no-verify`, on XFS on a loop device in memory, six fetches each:

| | Core-seconds a GB | Wait, s; the floor is 0.69 |
|---|---|---|
| Before, `a60a0818` | 1.22 to 1.33 | 1.33 to 1.36, and 2.44 and 2.71 in the machine's first run |
| After | 1.07 to 1.15 | 1.29 to 1.34 |

It saves 14% of the processor time and none of the wait, so **the target of 1.0 is missed**. The wait is 1.1 s on a tmpfs with huge pages. What holds the rest was not traced. The client still copies each range once more than a peer's connection does, and only a client of our own would end that.

**It was taken out again.** A full run of the tests then passed the bound on memory in `test_forty_versions_and_every_connection_stay_within_the_memory`, with 664 MiB against 653. Six copies of that test side by side peaked at 620 to 680 MiB with huge pages,
600 to 669 without, and 579 to 652 on `4b9aed7e`. The peak follows the number of the client's threads that wait for the interpreter, so the bound is tight on a busy host even without them. A gain that shortens no wait did not earn its memory.

The faults are paid once for a fetch, and not for each byte. On another host, with ext4 and four busy cores, the same command cost 1.04 core-seconds a GB for 4.3 GB and 0.86 for 10 GB, one run each and with no change to the code.
In the first, the client's threads had 45% of the samples, hashing and writing 41%, and Python 12%.

## Stripes

`bench.transfer.relay`, in GB/s. The source and the sink share the cores that the relay does not have.

| Relay's cores | Stripes | XFS | tmpfs with huge pages | Core-seconds a GB on tmpfs: relay; source |
|---|---|---|---|---|
| 4 | 8 | 3.1, 3.6, 3.5 | | |
| 4 | 16 | 3.3, 3.0, 2.8 | | |
| 8 | 8 | 4.7, 5.3, 4.4 | 4.7, 5.6, 5.5 | 1.3; 0.7 |
| 8 | 16 | 4.2, 4.4, 3.9 | | |
| 16 | 8 | 6.0, 5.5, 5.7 | 6.0, 5.8, 6.5 | 1.3; 0.8 |
| 16 | 16 | 4.7, 5.0, 4.8 | 6.5, 5.5, 6.3 | 1.9; 1.2 |
| 16 | 16, forwarding nothing | | 10.4, 9.8, 10.9 | 1.1; 1.1 |
| 16 | The bare loop | 6.3, 5.7, 5.1 | 8.9, 8.5, 8.4 | 0.8; 0.3 |

**More stripes gained nothing for a relay here, and cost it 15% on XFS.** The rate on 16 cores is 1.1 to 1.3 times that on 8, against a target of 1.7, which is **missed**. Against the bare loop it is 0.65 to 0.76, with 16 stripes on tmpfs.

The first guess was that writers queue for a file's lock. With 16 files in place of 4 a byte costs the relay 1.45, but the rate stays at 5.5 to 6.0. The likelier limit is the host's memory, which all three machines share. The source's cost for a byte rises by half
though its work is the same, a profile shows only copies, hashes and ciphers, and eight processes that do nothing but read get 37 to 52 GB/s. A relayed byte is copied six times between the source's file and the sink. No counter confirmed this, and only separate machines with fast links can.

That bare loop had eight threads whatever its cores. It now has one for each stripe. In one round of 4 GiB on 32 quiet cores, it relayed 5.3 GB/s with eight cores and stripes and 3.9 with sixteen, while the agent relayed 5.1 with both.
So the bare loop gains nothing from further cores on one host either. That does not say which part of the host is the bound, since its threads also share an interpreter and four files.

**Chosen:** a stripe for each 0.8 GB/s of the link, from 8 to 32. It changes nothing up to 50 Gbit/s. Above that, eight threads cannot fill the link by arithmetic, so the choice rests on that and not on a measured gain. A machine with such a link and few cores loses about 12%.
The number does not follow the cores, since a burst has one number for all its machines. With no `link_bytes_per_s` in the settings it follows the best rate seen, which the cores do limit.
