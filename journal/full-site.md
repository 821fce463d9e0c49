# A site with all its data

One site has 70,000 versions of 20 files, 2,000 machines with about 100 copies each, and 2,000 deployments. A model that loaded 0.8.0 with that found a
controller of 1,141 MB, a restart of 21 to 32 s, a restore of 94 to 232 s, and hundreds of healthy machines called silent in a mass join.
`bench.control_plane.full_site` is the measurement now. Unless a figure says otherwise, it is from four cores of a busy host, so only processor seconds,
bytes and counts mean much.

## Manifests

Their files took half of the memory: 430 bytes each, 1.3 million times.

| Option | Memory | Verdict |
|---|---|---|
| Read them from etcd when asked | None | No. Orders carry manifests, and must go out while the catalog is away. Every reader would also have to wait |
| Keep only those of versions that machines hold | Two thirds | No. 46,000 of the 70,000 are held |
| Keep the stored bytes, and decode on demand | 3.7 kB a version | Too much: 260 MB |
| A lazy sequence in `Manifest.files` | | No. Manifests go into many messages, and each encoder would have to know |
| **zstd of the encoded manifest, in the `Version`** | 1.4 kB a version | Chosen. Hashes in hexadecimal compress to half, and paths to nearly nothing |

`Version.manifest` is a property over the field's slot, so callers get a real `Manifest` and only the catalog's codec encodes the packed form. That form
is no msgspec type on purpose: any other encoder fails loudly instead of writing it. What is stored has not changed. Packing takes about 55 µs and
unpacking 20, and the last 512 stay unpacked. The size, the identity, the planner's sample of files and a hash of each file's SHA-256 are worked out
while packing, so loading a catalog unpacks nothing.

This alone gave 644 to 674 MB. Keeping one version for each sampled file without a container, and interning the names in inventories, gave 562 to 585.

**A wrong guess:** that decoding the files was why a load is slow. It takes 8 µs a version. Packing made a load dearer, and the savings elsewhere about
pay for that. **A trap:** every loop over all manifests now costs 1.4 s. The audit's search for a damaged file's other versions took 39% of an idle
leader until it used the hashes.

## Orders

`custody_for` took 26 to 45% of each controller after a join or a restore. Each step of the leader decides 200 versions and so touches most machines.
Each of those got whole new orders and answered with a report, which every controller read.

Amending the lists by the names that changed removes the rebuilding, but not the messages. So orders whose only news can wait also take turns, 400 a
second for each controller. News cannot wait if it takes back a mark, if somebody waits for a read or a proof, or if the machine has a queued start.
The time in line counts towards the three seconds after which an agent is told that its orders are stale, so marks age no further than before.

With both, a join took 17 processor seconds of the leader, where the finder had counted 48, and no machine was called silent. Orders are 3% of its profile. The two
changes were not timed apart. Differences on the wire were not tried, since whole states are what makes a lost message harmless.

## Silence after an outage

After a restore every agent registers again, through the leader. 784 were still in that queue when their four seconds ran out. A longer fixed time
would slow every small cluster, and waiting for as long as any machine arrives would hang `status` while a hall boots. So each arrival buys those
that are unheard since the outage 20 ms, up to 3 s ahead. A machine that fails after it was heard is judged as before. None was called silent after that.

## The line

That rule only guessed at a queue from the rate of arrivals. It did not cover a first join, and it put off the notice of a dead machine for as long as the stream lasted.

| Option | Verdict |
|---|---|
| Apply it to a first join too | Not built. It would delay every death during a join |
| Judge nobody while any controller has a line | Not built, for the same reason |
| Count a machine in line as heard | No. The scheduler would take it for connected |
| **Name the machines whose heartbeats come from the line** | Chosen. Each keeps only itself from silence, and only if it is the process on record, since a successor waits for that silence |

In a first join of 10,000 on a host with a load above 50, 845 were called silent before, and 0, 46 and 13 in three runs after. The last two had the rule as it is,
which tells of a machine only once it has waited a second. In the last, one controller's silences were looked at: one was a new machine that took over 10 s to get back in line,
one had lost its connection, and the rest had open connections and sent nothing. The benchmark runs 625 agents in each process, and those stood still for up to 3.6 s, which
later in that run silenced 1,504.

## A restore

- Planning read all 70,000 claims at the origin, which took 46 s, to check that the backup gives no name other bytes. With a catalog that is open,
  the catalog's word has always been enough. So the controller's own note of the names that it saw saved now counts too, and only the rest are read.
  Planning takes 9 s. A controller that has lost that note as well still reads them all.
- The backup was decoded five times, and now once.
- The founder read every manifest to skip nearly all. It now reads the few by name.
- etcd and the controller took turns at each of 2,200 pages. The next page is now asked for before this one is decoded.

## Backups

A backup stalled a controller for 2.7 s in 0.8.0. That did not show again: the longest wait for a call during one was 39 ms. Nothing in the backup's
own code was changed for it, and the cause was not found. The likeliest is that it fell together with the storm of orders.

## Other scans

| Path | Was | Is |
|---|---|---|
| `status`: which versions are in one store only | Every version, on each call | Kept up to date |
| The notices of mirrors, in `status`, `/metrics` and the console | Every version for each mirror | Only while a mirror is away or a record names a problem |
| The audit's record of known damage | All damaged versions for each one that it examined | By SHA-256 |
| A controller that is loading, ten times a second | Every machine's presence | Those that are awaited |

Still there: each scrape sums all custody records, the scrub lists all names every 10 s, and the daily sweep holds every file's SHA-256 at once.

## What was missed

[The manual](../docs/reference/performance.md#a-full-site) has the last figures. A restart is no quicker than in 0.8.0: loading takes 12 s of a busy core, and 60% of that is
decoding and packing versions. Storing the packed form and its summary in the catalog would remove most of it, but needs a second way to read a record.
Asking for the next page early and the founder's shorter read were not timed apart.

A profile of a restart that took 15 s found no stage that is worth its risk:

| Stage | Seconds | What could be done |
|---|---|---|
| The process's imports, the ballot and etcd's start | 4.5 | |
| Decoding and packing versions | 3.5, of which zstd takes 1.4 | Reusing compressors cut 28 µs to 21. Packing later would take 175 MB more for a while |
| The indexes of the image and the scheduler | 2.1 | They are spread over dozens of listeners |
| 2,200 pages from etcd | 1 or more | A page of 32 versions can already have 190 MB |
| The slower controller's load, greetings and the first step | 2.5 | etcd's leader checks its history beside its load, which costs it 1.5 s |

The collector takes 0.08 s of a load, so turning it off gains nothing. Of the memory, packed manifests take 150 MB, the other decoded records 80 and the indexes 140. Interning more
names would give back about 13. Trimming the heap after a load gave 625 and 647 MB against 633 and 704, in one run each.

The cases with attachments, bursts and a killed leader have run to their end only with 200 machines.

Two benchmarks were spoilt by the leader's own upkeep. With no files at the origin, the scrub had every version examined. With files but no index of them, the leader
spent two thirds of a core for minutes, most likely on writing that index, as it would once after an upgrade.

## `Core`

Thirteen modules imported `Core` for its type, and it imported them. They now take `Basics`, a protocol of what exists before them, and any other part as
an argument. `Core` builds its parts in five stages and passes callbacks to constructors. A base class that builds the lower half was the other
option, but that half calls upwards in several places. Still assigned afterwards are the hooks of the clock, the replica and the catalog, which exist before
`Core`, and two that `Imports` needs.

## A second look at the restart

On four crowded cores a restart took 26 to 42 s, of which the load was 14 to 26. Its processor time went to decoding and packing versions, to the indexes, and to 2,200 pages from etcd. One controller also checked every value beside its load,
which reads all those pages again.

| Option | Result |
|---|---|
| **A read of everything gives way to the load of the image** | Chosen. The check is needed only before another replica copies this one. Its gain was not timed |
| Pages of 256 versions instead of 32 | A load took 6.2 processor seconds instead of 9.6, and etcd 4.4 instead of 8.9, in one run each. Not taken: one reply could then have 1.5 GB |
| Larger pages only while no version is large | Not built. One model of 200 files would turn it off, so it would help little but the benchmark |
| Other settings of zstd | 19 µs a version instead of 21 |
| Storing the packed form | Not built. It needs a new format and a rewrite of every record, for about 3 s |
