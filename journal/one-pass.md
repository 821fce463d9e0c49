# One pass over the bytes

**Problem.** Our benchmarks kept their stores in memory. On a real file system, with a copy twice the size of memory or a runtime with direct reads, the agent read the disk twice for each start: for the pin, and again for the launch. [An earlier fix](bugs/damage_between_pin_and_launch.md) had accepted that cost. A model that timed 4 GiB on ext4, where one pass took 3.4 s, found 13.6 s for a cold start and 10 s for a second one.

## From the pin to the launch

| Option | Verdict |
|---|---|
| Compare time stamps at the launch | It misses a writer with a mapping, which is why it was removed |
| Check only at the launch | A damaged copy would then fail a placed start, where today it is repaired before the pin |
| Keep a lease for a few seconds after any read, for whoever comes | The trial did so. A start could then rely on a read from before its request, and the lease would hold an evicted file's space |
| **Let the state machine number each lease, as it does each mapping, and end it** | Chosen. A pass treats both alike, so the rules for a writer that comes during the read, and for a path that leads to another file, are written once |

A check counts for a launch, a mount, a hook or a container only if it began after that request. A pin may still share a read that was under way, as before, since its launch then reads again. When several starts wait, the oldest decides what is carried, so a later one never costs it a second read unless that is already running.

A file may have several checks at once. At first it had one, and starts that shared a base but differed in their other versions ended each other's, which a model that tested it counted as more reads than in 0.8.0. One case is left: a start that reads through the cache and shares another's pin has the blocks that it missed read from the disk, and then its own check.

The state machine does not guess what was carried, but is told. Otherwise a file system with no sound lease would have had its second read judged as late whenever it took longer than the first, and been read a third time.

**Cost.** Rot between the read and the launch is no longer seen. That time is at most 10 s, or the length of the read, which is how old the first block of any check has always been.

## Reading a fetch back

With one check, a cold start still read the whole copy after its fetch. Trusting the fetch's own hashes would have saved that, but lets a server read blocks that nobody has seen on the disk.

| Option | Verdict |
|---|---|
| Write through the cache, and read each range directly after its write-back | It would keep a slow disk from holding up peers. But a write lease allows one open file, and being direct is a property of that. Without the lease nothing shows a foreign writer |
| The same, but drop each range from the cache and read it in again | It keeps the lease, and pays for fresh pages twice. Not built |
| Read each file back once it is whole | Eight stripes end their last files together, and a model of one file gains nothing |
| **Write each chunk directly and read it back, in the thread that received it** | Chosen. It is one function, below every source of bytes: peers, the origin and rebuilds. It also needs no thread for the write-back |

- **The switch comes in mid-fetch.** Guidance often begins a fetch a moment before the orders name its start, and warming does so long before. So the fetch marks each chunk that it has read back, and the pin's pass reads the other blocks. A later request gets a fresh set of marks.
- **A file's tail** is padded to its sector, and the file is cut back before that chunk is read.
- **Peers** that keep step are handed each chunk in memory. Plain chunks from the origin had been left for them to read from the cache, which would now be the disk, so those are copied.
- **Whether the reads were direct** is tried afterwards, since ext4 with `data=journal` agrees and uses the cache. Btrfs cannot be tried that way, and gets the single read after the fetch.
- **Wrong guess.** A check that only a fetch has read for does for the cache and for the disk, and at first stayed so until an inspection had ended. The simulation found an inspection that was cancelled after reading the rest through the cache, whose blocks then counted for a direct reader.
- **A fetch's length is not its read's.** At first a fetch that had stalled for an hour was carried for another hour. It now counts for no longer than a read of the copy would take. Its first chunks are still an hour old at the launch, though younger than the request.

## Figures

[Performance](../docs/reference/performance.md#large-models) has both changes beside 0.8.0. The second start shows the carried check by itself: 3.6 s in place of 5.3 s, which is one read of 1.7 s. A cold start went from 8.9 s to 5.5 s, which is two such reads, so reading back saves the other. It was not timed alone.

In single runs of four machines that relayed 400 MB to a direct runtime on ext4, each agent read its disk 1.00 to 1.02 times: in a plain burst, when the start came halfway through a warming, onto full disks, and for a delta. So the peers were served from memory.

Once a file could have several checks, two seeds of the simulation of warm starts launched on one whose file had since become resident and lost its pages. The bytes were right, but the checker gives such a file no grace. A file that is marked to be read again now carries nothing.
