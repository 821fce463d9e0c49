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

## A first container that comes at once

**Problem.** A cold burst of 300 Pods takes 2.09 floors against a target of 1.4, on disks that are as slow as the links. A server shares the check that its fetch has made, so we asked whether a Pod's first container could.

These are seconds from the first Pod's creation, on a quiet machine of 32 cores, with a floor of 21.5 s. The command is `bench.kubernetes.pods standard-burst`. A Pod's wait counts from its own creation.

| Phase | Half | 90% | Last | What the machines did |
|---|---|---|---|---|
| The Pod is created | 6.3 | 12.4 | 13.9 | Kubernetes makes 20 a second |
| The fetch begins | 2.3 | 4.2 | 5.8 | They made room. The gate warms ahead of the Pods |
| It ends | 24.0 | 26.1 | 27.5 | They received, for 21.5 s |
| The volume is mounted | 24.2 | 26.3 | 27.6 | They pinned the copy |
| The container may start | 45.7 | 47.8 | 49.3 | They read the disk, for 21.5 s |

The last ones are those that began last. Nothing is wasted after the fetch: the read takes one floor and the rest 0.2 s.

Promise 10.2 says that no container starts on damage that is older than the request for it. The kubelet makes that request only after the mount, and so after the fetch's last write. Every design must therefore read the disk after the fetch, or keep the container away from the disk.

| Option | Verdict |
|---|---|
| Count the fetch's writes, as for a `pin` start | Tried. The median of 20 Pods on a busy host fell from 2.3 floors to 1.2. But a container then starts on rot that came after the write, even with no delay |
| The same only for a prompt container, with its pages locked and the disk read behind it | A lock does not stop a direct read, which a Pod need not declare. It also ends with each update of the node's own Pod, and nothing can pause the container then. A server is safe only because its keeper does both |
| A write lease that holds the container's opens until the read has ended | The kernel breaks it after 45 s, and it only moves the wait out of the benchmark's sight |
| Mark the pages dirty after the request, so that the kernel rewrites the disk before anything can read it | It needs no living process. But it doubles the writes, a real kernel slows it to the disk's rate of writing, and a bad sector would go unseen. Disks in memory would have shown a gain that real ones lack |
| Give the container a copy in memory | Nothing can move a container off its mount, so the memory would be taken for the Pod's life, unknown to the kubelet |
| Report the mount early, so that the request comes before the fetch and the read can follow the writes | It is the one option that keeps 10.2 and could meet the target. But it breaks promises 10.3 and 10.5, and a Pod whose fetch is late would show `CreateContainerError`. Not built |
| **Keep the read** | Chosen, since right bytes win over time |

So the target is **missed**, and two floors are the limit on these disks. A disk that reads 7 GB/s behind a link of 3 GB/s would add 0.43 floors instead of 1, which is computed and not measured.
`test_the_fetch_that_a_pod_has_waited_for_is_no_read_for_its_first_container` fails under the first option.
