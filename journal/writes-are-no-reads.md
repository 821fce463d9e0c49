# A fetch's writes are no read of the disk

**Problem.** A start [joined a warming](bugs/start_during_a_warming_reads_older_rot.md) and met rot, because the fetch's end stood for a read. A plain cold start never had its disk read at all. The fix was not to make cold starts wait for a read.

| Option | Verdict |
|---|---|
| Read the disk before every cold launch | It nearly doubles a cold start |
| Date the evidence from the fetch's beginning, and no more | Guidance often begins a fetch just before the orders name its start, so a `pin` or a daemon would wait for a whole read by chance. A write that the disk missed would still go unseen |
| Allow a second of slack | It is the same bug with a smaller window |
| **Shield a cold start like a warm one, and note when each block was written** | Chosen |

A server that can be shielded is launched on locked pages, and the disk is read behind it. Any other waits only for the blocks that were written before its request, and the rest is read behind it too. Blocks that a fetch has [read back](one-pass.md) count as read, so a large copy's server does not share the disk with a second read. A copy in memory has no disk.

A [private copy](bugs/start_during_a_write_back_meets_older_rot.md) is a shield of its own. Its keeper reads the disk, and not the agent, since it must also decide while no agent runs.

**Cost.** A cold start now takes the lock first, which [earlier figures](who-is-shielded.md) put at 0.5 to 80 ms a GB, and reads its files of under 1 MiB from the disk if they are older than its request. The disk is read once behind it, within the tenth of its time that such reads get. Until then, a direct read that the runtime has not declared waits, and a restart of the agent takes the server out of the endpoints, both as for a warm start. [A cold start of 4 GB](mended-lab.md#the-lock-before-a-cold-launch) takes 0.14 s longer for it.
