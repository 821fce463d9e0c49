# One read for each container

**Problem.** [Nothing shields a Pod](who-is-shielded.md), so each container must wait for a read of the disk that began after it was asked for. But the driver sees only [readings of a link](container-starts.md), of which one container causes several. A read of over 30 s also outlasts the reading that began it.

| Option | Verdict |
|---|---|
| A read for each reading | Several reads for each container, and a slow one admits none |
| A check counts for as long again as it took, as in 0.7.0 | The next container starts on it too |
| A check counts until the readings pause | A container has crashed and restarted within 0.3 s |
| The Pod's `restartCount` | It lags, and needs the API server |
| Look for the new container's mounts | One that has already crashed leaves none |
| **The files that the kubelet makes for termination messages, one for each attempt** | Chosen |

The driver gathers readings into a request. A reading that finds a new attempt begins a new request, since an onlooker may have begun the old one. The exception is a process that is still owed its answer for that container: its retries must join the read that outlasted them.
The kubelet reads the link for a `subPath` before it makes the file, and the runtime after it, so such a container costs two reads. The kubelet's next reading joins the runtime's request. Otherwise each would use up the other's read, for ever if that is slow.

Those files are the kubelet's own business. So a request also lapses after a pause of 2 s, or of as long as its check took if that is less. A kubelet that made no such files would thus be trusted for 2 s at most.

The agent keeps no credit. It notes when it first heard of a request, and answers once every file has been checked and read from the disk since then. At first a Pod's fetch counted as its first container's read, but [an init container or an image's pull can come in between](bugs/first_container_reads_rot_from_its_init.md).
