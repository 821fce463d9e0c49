# Releases in memory

## The problem

Nearly every page of a release changes, so a delta saves the link but not the drive. 1.6 TB every five minutes uses up a 7.68 TB drive's rated writes in 30 days.
The target is to write at most a tenth of the releases' size.

## Where the files lie

| Option | Why not |
|---|---|
| Leave them dirty in the page cache | The kernel writes them within 30 s |
| A `memfd` that a helper process holds | Servers and Pods need a folder, and the copy would die with the helper |
| A tmpfs that the agent mounts | It needs root |
| A second store in `/dev/shm`, with paths of its own | Launches, mounts, peers, checks and the API's `path` would each need a second case |
| **A link from the copy's usual place into `/dev/shm`** | Chosen. The disk gains two steps, the survey follows such links, and the rest is unchanged |

A reboot leaves a dangling link beside the manifest's record, which is exactly the note of what to rebuild.

## Who decides

The agent does, from what its disk holds. A committed lease for the base and each delta would be up to 17 records a machine, and would add nothing: the leader never evicts, and after a reboot only the agent knows what it had.
These leases yield to a start that has no other room, since the origin has every release whole.

Placement still books the release's room on the disk. Any release may have to be written, as every seventeenth is.

## What the simulation found

| First rule | What went wrong | Now |
|---|---|---|
| Spare these bases like the base of a rebuild that is under way | An idle old release's base displaced the one in use, so the next release was fetched whole. With the next fault, 10 of 80 seeds failed | They yield just before it |
| A chain is sound if its files are there | After a wrong delta, later releases stayed in memory although the disk could not make them | A release that needed whole chunks ends the chain |
| Drop a release once a later one is there | Warming an earlier one made and dropped it for ever | One that is asked for beside a later one stays |

## What independent tests found

| First rule | What went wrong | Now |
|---|---|---|
| A copy in memory can be kept like any other | Its base yielded to a start, or a reboot made only the latest release again. The kept copy was then gone, even as the last of what the origin had lost | Kept copies are sought on disks. The base of one in memory never yields, and a reboot makes them all again |
| A release for which the tmpfs has no room goes to the disk | In a tmpfs below the budget, one idle release sent all later ones to the disk for an hour | The idle ones go first |

## A kept release is written

Holding on to the base does nothing for a release that is kept after its base has gone or rotted. With no second machine, a reboot lost it.

| Option | Why not |
|---|---|
| Give the copy up and repair it on the disk | It must wait until no server reads it, and a kept release is usually being served. It is also unlisted meanwhile, so its lease ends |
| Exchange the link for a folder | Running servers would keep the memory with no copy to count it |
| A second copy, from which the repair takes hard links | An ONNX model takes no links, and would need room for both |
| **A second copy, the backing, which becomes the release's leftover when the first is lost** | Chosen. Leftovers already have the rules for last copies, salvage and purges |

Where the disk cannot hold both base and backing, the base stays, since giving it up would leave the release in memory alone during the write. The first
simulation of that case, with repeated power cuts, lost the release in 4 of 40 seeds. Recovery deleted the record before it rebuilt, so a second crash forgot the release. And the lease
ends while the copy is away, so it could be dropped as idle. The agent now keeps that record, and counts the release as kept from its own `kept.json`. One more seed in 150 lost it
to a power cut in the rename of the backing, so its files are now linked and synced before it goes.

## A release that seemed to be written twice

After a damaged base, `written_bytes` rose by twice the next release's size in 2 runs of 21. The first guess was that deltas took over a whole fetch that had just ended, but a
fetch that begins again keeps its staged chunks. The count did not know that: it took every chunk that a fetch had found right for one that it had written. So the repair of the base, if it got as far as
hashing before its purge ended it, counted as a whole copy. Delaying that end gave the same 201.8% at the first try. A fetch now reports what it found, and the same run passes.

## What it gains

`python -m bench.drive_wear` has the method, and [the manual](figures-of-0.7.0-and-0.8.0.md#new-releases) the share that is written.
Of that, one whole release in 32 is 3.1 points, and the deltas and records are the rest. A long stream tends to one in 17, plus its deltas.
With disks of 250 MB/s, the median wait for a pin of 256 MB fell from 1.28 s to 0.28 s, because no write-back comes before it.
