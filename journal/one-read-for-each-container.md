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

The driver gathers readings into a request. A process that has been let through on one may use it again only while the Pod's attempts are the same. The kubelet reads the link for a `subPath` before it makes the file, and the runtime after it, so they are told apart by their process. Otherwise each would use up the other's read, for ever if that is slow.

Those files are the kubelet's own business. So a request also lapses after a pause of 2 s, or of as long as its check took if that is less. A kubelet that made no such files would thus be trusted for 2 s at most.

The agent keeps no credit. It notes when it first heard of a request, and answers once every file has been checked and read from the disk since then. A Pod's first container was asked for with the Pod, so a fetch for that Pod counts as its read.
