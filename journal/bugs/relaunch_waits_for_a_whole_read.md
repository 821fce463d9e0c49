# A direct reader's relaunch waits for a whole read of its copy

**Found by.** An independent test of the known issues, by a model.

**How it showed.** With the catalog away, a replica with `direct_io = true` had its new server after 14.3 s, where a read of its copy took 14 s. The promise said 10 s.

**Cause.** Two promises conflict. Such a server reads the disk itself, any block of which may have rotted since the last check, and only a read of every block shows that none has. So no agent can both launch on verified bytes and do so sooner than the disk can be read.

**Fix.** None is possible, and right bytes win over time. Promise 5.2 now states its condition.

**Why the earlier wording cannot be kept.** Take a copy that is not in memory, and that the disk needs over 10 s to read. A server that answers from it has read it, so it needs over 10 s whatever the agent does. The script's server answered without reading its weights. That leaves the weaker sense of a process that has begun within 10 s. Promises 1.1 and 3.4 then demand that each byte be checked before that process gets it, and one of these would have to do so. All were weighed on paper.

| Option | Why it fails |
|---|---|
| Trust the check of the first run, since the pin has held | Rot since then may be just what ended that run, and 3.4 promises each run its own check |
| Keep a verified copy in memory for each replica's life | A machine may serve more than its memory holds, so the promise would still need a condition |
| Check each block as it is read | It takes fs-verity or FUSE. The first needs a file system that was made for it and sends direct reads through the page cache, and the second puts a process of ours under every read |
| Launch at once, and hold the first `open` of a weight | A seccomp filter cannot see a path, so every `open` would stop at the keeper for the server's life. A daemon's container is out of its reach. The server would still answer no sooner than one read allows |
| Launch it paused | That meets the words and gives nobody a server |

Where the copy is in memory and can be locked, the 10 s hold as before.

**Test.** `test_a_direct_reader_runs_again_as_soon_as_its_disk_has_been_read_and_found_right` replaces the script. It fails if the launch waits for anything but that read, or skips it.

**Cost.** None.
