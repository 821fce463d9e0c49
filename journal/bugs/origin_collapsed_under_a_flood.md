# The own origin collapsed under a flood of small requests

**Found by** 30 sites on one host whose disks held 200 versions, and then by 6,000 requests at once from the product's own client.

**How it showed.** None of the 2,000 marks behind those requests was made within 45 s. The origin grew to 20,000 threads, and used up the host's process ids.

**Cause.** Each request took the lock of the token file and that of the index. A thread that gets such a lock holds it while it waits for the interpreter's, so only one passes in each round of all
runnable threads, while 16 threads accept connections. A caller that gave up after 5 s came back with a new connection and a new handshake. Each thread that waits for the interpreter also wakes 200 times a second.

The sites made it worse. A leader began the marks of all its copies at once, and asked one more peer about each every 0.7 s, which then asked the same origin.

**Fix.** Reads take neither lock. While 64 listings and small writes are under way, or 4,096 connections are open, most new connections wait in the kernel's queue. Waiting threads wake 20 times a second.
A leader makes four marks at a time unless somebody waits for one, and races three peers. [The origin among many sites](../origin-among-many-sites.md#a-flood) has what each change gains.

**Tests.** `tests/contract/origin/test_overload.py`, and the story `a_disk_full_of_copies_does_not_flood_a_slow_origin`. The rate of wake-ups has no test, since only a timing would show it.
