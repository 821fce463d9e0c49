# Memory as a tier

## The problem

Before a pin we re-read every byte that was not hashed in the last 60 s. On production traces that made our whole wait longer than that of a rival
which verifies nothing: a disk is hardly faster than a link, and even a copy that lay in the page cache was hashed again before the server could read it.
The 60 s were also a gap. Rot beneath the cache, or a write through a shared mapping, moves no time stamp and could pass inside them.

We want to know that the pages which a server is about to read are the very ones that we hashed.

## Options

| Option | Verdict |
|---|---|
| `mlock` | A locked page can still be written, the lock fails in a user namespace, and servers cannot have the memory back |
| `mincore` or `cachestat` | They count pages that were dropped and read again |
| A lease and a mapping that is never touched | Chosen. It locks nothing, and a look costs milliseconds |

## The proof

The code is `agent/store/residency.py` (the rule), `mapper.py` (the child that holds leases and mappings) and `rereading.py` (the order of the steps).
For each block of 2 MiB, in this order:

| When | Step |
|---|---|
| t0 | The mapper opens the file, takes a read lease, and maps the file with `PROT_NONE` |
| t1 | The agent forgets any hash of the block. The mapper makes just that range readable, populates it, and makes it `PROT_NONE` again |
| t2 | The agent hashes the block with ordinary reads, and remembers the hashes |
| t3 | Before a pin or a launch, the mapper lists the holes in the mapping, and after that checks the lease. The agent forgets the hashes of blocks with a hole, and all of them if the lease has gone |

The file passes at t3 if the hashes of all its blocks, remembered or made anew, give the manifest's digest. The claim is that a block whose hashes were
not forgotten holds at t3 the bytes that were hashed at t2.

1. **No page enters the block's mapping after t1.** A page is mapped only by a fault, and a fault in a `PROT_NONE` range maps nothing. A fault elsewhere also maps
   its neighbours, but only within its own memory area, which ends where the protection changes. Two neighbouring ranges may be readable at once, but each is
   hashed only after it has been closed. A lock on the file keeps a second pass from opening a range that the first has hashed.
2. **So a page that is mapped at t3 has been mapped since t1.** The kernel unmaps a page before it drops, truncates, invalidates or swaps it. Migration
   copies the bytes, or leaves a hole.
3. **So the read at t2 saw that page,** because a file has one page in the cache for each offset. Somebody else may read a dropped page in again, but that does not fill our hole.
4. **The page has not been written since t0.** A read lease is refused while anybody has the file open for writing, which a writable shared mapping also counts as.
   Any later open for writing, or truncation, marks the lease as broken before it proceeds. A broken lease is never renewed: the mapping and all its hashes go with it.
5. **It is the same file.** The mapper reports the device and inode that it opened, and these, the size and the modification time must match the path at every check.
   Hashes that were made while the path's change time moved are not kept, since a rename could have shown the reader another file.

A long pass looks again when it has finished. It then hashes any skipped block that has left meanwhile, and the whole file if a writer came.

**What it does not cover.**

- The disk beneath the pages. The scrub and `verify` read that, and so does a pin for a runtime with `direct_io`.
- What happens after the last check, as before. A page may leave between the launch and the server's read.
- Bits that flip in memory without ECC. Before, a re-read from the cache would have found those. A peer that receives a bad chunk still ends the file's proof.
- A debugger that forces pages into the mapper through `/proc/PID/mem`, and file systems mounted with DAX, whose pages are the medium itself.

Wherever a step fails, the file is hashed in full, as before.

## Copies that were just fetched

A fetch hashes its buffers, and not the page cache. At first its servers relied on the rule of 60 s, and one core hashed the cache a few seconds later.
To end that rule we weighed these ways to close the step:

| Way | Why not, or why |
|---|---|
| Hash the cache before the pin | Sound, but about 0.25 s of CPU a GB between the last byte and the pin |
| Map each range just after it is written | The kernel may write it back, drop it and read it again in between. That is unlikely, which is no proof |
| Map the empty file before it is written | Sound, but every page is zeroed first. The mapping would also keep the file open for writing, which rules out the read lease |
| Count the whole agent's disk reads | Any eviction, scrub or upload of another version would end the proof |
| Count the disk reads made for this file, and map it at the end | Chosen. Mapping takes 1.6 ms a GB in pages of 2 MiB, and 12 to 21 ms in smaller ones |

The code is `Residency.adopt` and `leases.py`.

1. The fetch holds a write lease from before its first byte, so no other program can write a page or read one in.
2. Every chunk was hashed and then written, or hashed from the cache, under that lease.
3. A page that was dropped comes back only by a read of the disk, which the kernel counts against the thread that asked. Each read for a peer compares its thread's count, and so does the
   mapper as it maps the pages. Reads that are still under way are compared through `/proc`.
4. So if no count has moved and the lease has held, every mapped page is one that the fetch left. The lease then becomes a read lease, and the proof above goes on from t2.

The kernel grants a read lease only if no descriptor is open for writing, and cannot move a lease. So before the mapping, the agent reopens the file read-only and takes a new write lease, and passes that
descriptor to the mapper. The instant between the two leases is covered by the file's stamp, and by the kernel's refusal of the second if anybody has the file open. A program that opens the file,
reads a dropped page or writes without moving a stamp, and closes it, all within that instant, would not be seen.

Where a step fails, or the kernel keeps no counts, the file is hashed before the pin. We had assumed that every file system counts its reads. FUSE does not, since its server makes them,
and on `bindfs` a page that had rotted and been read in again passed as proven. So step 3 is now trusted only on ext4, XFS, Btrfs and tmpfs.

## Files that have no proof

These are small files, copies larger than `memory_bytes`, those for direct reads, and all on a file system without leases. A hash used to count for 60 s, for any start. Now each pin reads them.
The question was what the launch should do, which normally follows the pin by one commit.

| At the launch | Verdict |
|---|---|
| Always read them again | A start would read 140 GB twice in a row, and the second pass leaves the same gap as the first: its first block is as old as the pass is long |
| Read them only then, and not for the pin | Damage would fail the start, where now it is repaired and the start goes on |
| Compare stamps only | A launch can be minutes late while the catalog is down |
| Compare stamps, and read again if the launch is over a second late | Chosen. Up to 8 MiB are always read again |

## Smaller decisions

- **Pages are mapped by touching one byte in 64 KiB.** `MADV_POPULATE_READ` visits every page, and took 53 to 75 ms a GB in pages of 1 MiB. The kernel does the touching, in a `writev` to a pipe,
  so a bad sector raises no signal. A fetched file's mapping stays readable until a hole must be filled, since closing it took another 10 ms a GB.
- **A file on a tmpfs is not mapped.** It has no disk beneath it, so its lease is the whole proof. Mapping its small pages took 100 to 200 ms a GB. Swap could still rot, as it could under a server's own memory.
- **A child holds the mappings.** Mapped pages count towards a process's score for the OOM killer, and a lease must be released promptly whatever the agent's
  interpreter is doing. It starts with the first resident file, so an agent with none has no child.
- **An idle agent does not scan.** Every 3 s it reads the mapper's resident size, which the kernel keeps as a counter, and looks for holes only if that has moved.
  This only informs the scheduler. A file that has lost a tenth of its pages is given up, and nothing is loaded ahead for 45 s, so that we do not fight a server for memory.
- **A resident file is looked at before every pin and launch.** Under heavy pressure a start can therefore hash the same block twice.
- **`fault pause` spares the mapper.** A frozen holder of a lease keeps a writer waiting for 45 s. On a real frozen machine there is no such writer.

## Figures

All are from a 32-core machine that had more to do than it had cores, so they show sizes and no more. `python -m bench.agent_memory resident` times the first table.

| From the request to `running`, 8 GB on ext4, last read over a minute ago | First pin | Median of 20 more |
|---|---|---|
| First version: after a fetch; after a re-read | 262 ms; 116 ms | 80 ms; 69 ms |
| Holes searched for in four threads | 920 ms; 882 ms | 96 ms; 89 ms |
| Holes hashed in the background | 91 ms; 112 ms | 92 ms; 122 ms |

We put the slow first pins down to holes from compaction, which other programs were causing, but did not count the holes. A file with a few holes is now mended 2 s after
the agent has noticed. The load was too uneven to show what the four threads gain.

| 4 GB in 8 files, 16 cores, two runs | Plain | Mapped |
|---|---|---|
| Re-read from the disk | 0.84, 0.80 s | 0.87, 0.86 s |
| Re-read from the page cache | 0.16, 0.16 s | 0.47, 0.46 s |
| A look, in one thread, at pages that were read; that were written | | 4 to 6 ms; 15 to 19 ms |

So the first pin after an agent's restart is three times slower than before if the copy is still cached. Each change of protection takes the mapper's address space for itself.

## Tests

`tests/contract/agent/test_residency.py` runs against the kernel, on ext4 and XFS: four kinds of writer with the time stamps put back, a writer who was there first, one who comes behind the hash,
and a memory cgroup at five limits with every page rotten beneath the cache. Swap was not tried. `test_real_memory.py` does the same with real agents and a restart, and
`test_random_lives.py` mixes rot, reclaim and direct runtimes into its random faults.

The random lives found real mistakes. A pin for a direct runtime was satisfied by a recent read of the disk alone, and a cached start that shared the check with it then
skipped its look at the mappings. With more seeds they found that a read from the disk, or a pass that began before the file was mapped, could also stand in
for the look. Now only a look passes a resident file, and a direct pin that must read the disk unmaps its files first.

We also found that a lease's signal goes to the thread that took the lease, and is lost if that thread has ended. Leases now name the process as their owner.
