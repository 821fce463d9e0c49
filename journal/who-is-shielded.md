# Who is shielded

**Problem.** A [warm start](warm-starts.md) does not wait for its disk to be read. Independent tests got rot through that shield in five ways: a daemon, a `pin` start, a Pod, an adopted server and an edited runtime. A sixth was known, on hosts that let compaction move locked pages. Each kind of reader had a rule of its own, and a server was launched before anybody knew whether its lock would succeed.

**Rule.** A launch or a hook comes only once each file has been read from the disk, or is locked for a server that cannot read past the cache and whose keeper can pause it. So the lock now comes before the launch, as it did for a restart alone. That puts its time in front of the server's start: 0.5 ms a GB in huge pages, and 80 ms in small ones. We had counted on a server's not being offered until then, but a server with no port does its work without being offered.

## Hosts that let compaction move locked pages

| Option | Verdict |
|---|---|
| Have the agent make the setting | It is the whole host's, and the unit has no right to |
| Wait for the read there | Safe, but it is the kernel's default, so most warm starts would take 80 times as long |
| **Also splice each page into a pipe, and wait where that fails** | Chosen. A page with such a reference can be neither split nor reclaimed |

Pipes had been set aside because a large one needs a capability. Pipes of the usual 1 MiB do as well, one descriptor each. Taking them for 1 GiB took 16 to 17 ms in a file that was written in pieces of 2 MiB, and 46 to 135 ms in pieces of 4 KiB, in three runs each on four cores at a load average of 42. Both locking processes do it. An ordinary user gets only some dozens of such pipes, so the installation keeps its setting, under which none is needed.

## A lock that ends while no agent runs

| Option | Verdict |
|---|---|
| A new agent pauses every unread server that it adopts | It leaves the time with no agent open, and stops sound servers at each upgrade. It remains for servers of 0.7.0 |
| The keeper locks the pages itself | It comes closest, though [not even that is airtight](what-stays-open-about-copies.md). Each start would map every page again, and hold its own pipes. Not built |
| The keeper pauses at the first locker's death | The other still holds every page, and both end on purpose once they have found the disk right |
| **The keeper pauses when the last locker has gone without that finding** | Chosen. The lockers share a lock on one byte of the keeper's record, and the keeper waits for it |

What is left is the moment between the second locker's letting go of its pages and the keeper's signal. It takes the deaths of both lockers, which are in separate process groups and last in line for the kernel's killer, and then the reclaim and the reading of a rotten page within that moment. No test has met it.

## Readers with no keeper

Nothing can pause a daemon's container, the user of a `pin` or a Pod, or hold their direct reads. A Pod's lockers would also end at each update of the node's own Pod. A lock cannot be guaranteed for them, so they wait for the read.
