# Giving up a private copy

**Problem.** A server that [starts before the write-back](pin-before-write-back.md) has its copy in a tmpfs, whose memory should come back once the disk has the files. Release 0.7.0 mounted each of the disk's files over its private one, and truncated those that nobody had open. A wrapper with mounts of its own went on seeing the truncated files, and a detach that met a busy file had already removed the others.

| Option | Verdict |
|---|---|
| Wait for the write-back | Four times slower where the disk has a quarter of the link's rate |
| Keep the private copy until the server ends | Every early server would hold its whole model in memory for good |
| Search the wrappers' mounts and descriptors before truncating | A guess. An overlay's layer is in no table of mounts, and a search races with a fork |
| Mount the disk's folder beneath at the commit | It needs Linux 6.5 |
| Exchange two mount points | The unchecked folder would be in view under another name |
| Stack the tmpfs on the disk's folder from the launch, and detach it lazily | No byte is lost, but a working directory or a program in it would lose its path |
| **The same stack, with a plain unmount** | Chosen. The kernel refuses while anything is in use, shows the disk's folder in the same step, and frees the tmpfs with its last mount |

Only the last was built. It also removed the leases, the mount for each file, and the keeper's account of which copies are private.

**Cost.** Memory is freed for the whole copy or not at all. An engine that loads its files and closes them frees it within 2 s of the commit. One that keeps a small file open, or has its working directory there, keeps all of it, where it used to keep only that file. That memory is still counted, so further starts on the machine then wait for their write-back.
