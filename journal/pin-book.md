# Thousands of pins in one process

**Problem.** Each pin was recorded in a keeper of its own, so 300 pinned adapters took 300 processes and over 1 GB. A record must outlive an agent, end with the machine, wait for no disk, and never come back with an old disk.

| Option | Trouble |
|---|---|
| A file in the store, with the boot's id | It waits for the disk, and a disk that is put back within one boot brings back old pins |
| A file in `/dev/shm` | systemd may delete a user's files there, and it would outlive a local cluster's power cut, which only kills processes |
| **Notes in the memory file of one keeper** | One process remains while there are any |

The book is a keeper that launches nothing, so finding it, telling it from a neighbour's and refusing another user's agent are all as they were. A change is one append. When most notes are obsolete, or an agent takes over, a new keeper gets the entries and the old one is voided.

Up to eight keepers are still started ahead of their launches, and hold their own pins. Sending those through the book would start a second process for each warm start.

A pin must not outlast its launch, or the next agent would launch again, and must not vanish before it. So it moves in three writes: into the server's keeper, out of the book, and then the launch spec takes its place.

The launcher alone, starting `pin` starts at once on four busy cores, one run each:

| | Time | Processes | Their proportional memory |
|---|---|---|---|
| 0.6.0, 300 | 1.53 s | 300 | 1,075 MB |
| Now, 300 | 0.04 s | 1 | 3 MB |
| 3,000; 10,000 | 0.35 s; 1.47 s | 1 | 3 MB |

This alone did not shorten the whole wait for 300 new versions, 61 s, which was spent in the agent's core and store.
