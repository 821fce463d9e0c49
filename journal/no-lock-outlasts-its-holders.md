# No lock on pages outlasts its holders

**Problem.** A [warm start](warm-starts.md) runs on locked pages while its disk is read. If both lockers are killed, the keeper pauses the server, but only after the lock has gone. `test_a_server_meets_no_rot_before_its_keeper_hears_that_both_lockers_are_gone` draws that moment out, and gets a wrong byte. A review called this inherent, and we tried to remove it.

## The argument

Until the disk has been read, a server is safe only if one of these holds at every instant.

1. **The kernel checks what it reads.** Then a dropped page does no harm.
2. **The pages cannot be dropped while the server can run.** Something must hold them. A process loses its mappings and descriptors as it dies, before its parent, its peers or its namespace are told. So a holder in any other process can be killed a moment before the server stops, however many there are. Only what the server's own processes keep alive is sure to last as long as they do, and it must be something that they cannot let go of.
3. **The server has not started.**

The third is the wait that warm starts exist to avoid. We looked for the first two.

## What was tried

Each trial held a file of 8,192 pages in one way, told the kernel to drop it with `POSIX_FADV_DONTNEED`, and counted what was left with `mincore`. They ran once each, as root on Linux 7.3, apart from the product.

| Holder | Pages left | Verdict |
|---|---|---|
| `mlock`, as today | 8,192, and 0 once killed | The control |
| A locker that is traced with `PTRACE_O_TRACEEXIT` | 8,192 after two SIGKILLs, and 0 once the tracer was killed too | It does hold a dying locker back until the server is paused, but the tracer is only a third holder. A second tracer is refused, so it cannot be the keepers, of which many share one locker |
| Pipes with the pages spliced in, among the server's own descriptors | 8,192, and 0 once it closed them | They last as long as the server, unless it closes what it inherits, as daemons and some wrappers do. An ordinary user, as whom the unit runs, got 192 MiB of pipes in all |
| Such pipes held by `autofs` mounts in the server's namespace | Not run, since this kernel has no `autofs` | A server could not let go of these. But both the mount and large pipes need root |
| fs-verity | Not run, since this kernel answered `EOPNOTSUPP` | It is the first case, and would remove the lockers altogether. It needs a file system that was made with the feature, and a second hash of each file as it is written |
| A FUSE file system that checks each read | Not run | It is the first case too, and an ordinary user may mount one in a namespace. If its process dies, reads fail and are never wrong. But every fetch and read would have to go through it, or each copy would be in memory twice |
| A private copy in a tmpfs of the server's namespace | Not run again | It is sound, and is how servers start before a write-back. It takes a copy of every byte and as much memory again for each server, which is the cost that a warm start avoids |

[The earlier options](what-stays-open-about-copies.md#the-deaths-of-both-processes-that-lock-a-warm-starts-pages) are all further holders or faster signals.

## Choice

It stays, as a limit. A model that checked this argument found that no further holder can remove it, but that it is the price of a design and no law: the private copy, FUSE and `direct_io = true` each remove it, for memory or time. It is inherent only in sharing the store's own page cache as an ordinary user, on a file system that does not check its data. fs-verity would remove it where an operator can have that, and Btrfs and ZFS already fail a read of a block that has rotted.

A third holder would turn two deaths into three, and not remove the moment. The lockers are already in separate process groups and last in line for the kernel's killer, so what kills both is most likely a command that would name the third too.

A wrong byte needs all of these: both lockers killed before the disk has been read, rot in a page that the server has yet to read, and that page dropped and read again before the keeper's signal. `direct_io = true` removes the limit, for one read of the copy in front of each start.
