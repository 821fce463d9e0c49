# Steering Pods

## The problem

The Kubernetes scheduler spreads Pods with no regard to copies, and managed clusters do not let us configure it. A volume alone keeps the promises,
but each Pod that lands beside no copy waits for a fetch, and nothing is fetched ahead of a burst. We wanted Pods to get the same planner as our own starts.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How to steer | A scheduling gate, then a nomination and a preferred affinity | An extender needs the scheduler's configuration. A required affinity cannot change, so a Pod waits for good if its node fills; it is the option `strict`. A preferred affinity alone put about a third of 300 Pods on the chosen node, because the scheduler samples |
| A Pod's record | A start with an owner, which the gate creates and the node claims | A second kind of record, which would need its own purge, death, adoption and history |
| Where free GPUs and suitable Nodes are kept | Committed in the machine's record, and shown to the planner as an ordinary machine with labels | Advice sent to the leader. A new leader would be blind until the gate controller noticed, and standbys could not explain a placement |
| How selectors reach the planner | The gate controller evaluates each distinct set of constraints once, as a group, whose record lists its Nodes | A list of Nodes with each Pod, which is 2,000 names a Pod and tells warming nothing |
| Who counts a Pod's GPUs | Its start does, and the gate controller subtracts only Pods that have none | Subtracting every bound Pod, which rewrites a machine's record at each binding and counts a Pod twice until its start knows |
| When to lift the gate | Half a second before the copy is whole, and earlier by the time that the scheduler needs to bind all waiting Pods at its default 50 calls a second | When the copy is pinned. Binding 300 Pods takes 4 s, which would come on top of the fetch. An early lift loses only the chance to move a fetch that is nearly done |
| A Pod that is refused | It stays gated with the reason, unless it lacks only room | Lifting every gate. The Pod would hold its GPUs in `ContainerCreating` |
| Two replicas | A Lease. The standby follows Nodes and Pods too | Both active. Every call can be repeated, but the patches would double, and two views of a Node would overwrite each other |

## The gate controller's CPU

Each Pod takes two patches and about five watch events. The figures are for one core, from `bench/kubernetes_gates.py`.

| Version | Share of a core |
|---|---|
| lightkube as it comes | 46% at 100 Pods a second, on a busy host. Most of it was in httpcore, h11 and anyio |
| aiohttp as its transport | 62 to 67% at 200 a second. The answers' p99 was 305, 602 and 660 ms |
| Also patches sent directly, `managedFields` skipped, and fewer collections | 48 to 52% at 200 a second, where we had hoped to halve it. The p99 was 406, 417 and 735 ms, and the median 50 to 71 ms |

In those last runs, on 2,000 Nodes, the whole tail is in the first two seconds, whose worst answers took 552 to 925 ms. That was when the Pods' group was new, and every
machine's record was rewritten to list it. After it, no answer took over 237 ms.

## A record for each group

| Option | A new group writes | A new or changed Node writes | Verdict |
|---|---|---|---|
| Each machine lists its groups | Every suitable machine's record | One record | The first design, with the tail above |
| Each group lists its machines | One record | Up to 256 lists of every machine | Not built, because an autoscaled cluster adds Nodes all day |
| Groups hold selectors, machines hold labels and taints, and the planner matches them | One record | One record | Not built, because every controller would need Kubernetes' rules and all Nodes' labels |
| **A group lists the machines that suited it at first, and a machine notes the lists that are wrong about it** | One record | One record | Built. The planner combines the two with one exclusive or |

On 2,000 Nodes, a new group took the leader 143 to 151 ms of CPU and a commit of 2,000 records (0.4 MB). It now takes 2 to 3 ms and one record of 11 kB.
The gate controller's part fell from 9 ms to 3. These are three groups each, timed in one process without etcd, so they do not show the answers' p99.

## What was wrong at first

A replaced Node was told by its new UID, and its machine forgotten if it was silent. But a machine takes 2 to 4 s to count as silent, and a Node
that came back sooner had its new UID recorded, so the dead machine kept the name for good. The test of replaced Nodes found this. A machine now keeps
the old UID until it has answered for 10 s under the new Node.

## The figures for 0.5.0

With a record for each group, the gates' p99 on a quiet machine was 144, 106 and 149 ms, against 406 to 735 before. Beside other work it was 317 to 735 ms, and creating the Pod alone then took up to 495.
The API server uses 4.5 cores at that rate, and the gate controller half of one. Merge patches, no field validation and smaller replies each saved the API server at most a quarter of a Pod's 14 ms, which was within the noise, so none was kept.

One burst had taken 1.16 origin copies, and we guessed that the gate's batches made several bursts. They do not: the fan-out planner, given the same trickle in its fluid model, keeps one reader for each stripe and takes 1.01 copies.
Three quiet bursts took 1.00 to 1.01, and 330 agents squeezed onto 16 cores took 1.11, so the excess seems to come from starved agents that fall back on the origin.

The ramp's one run took 1.51 copies. The origin sent one copy in the first 22 s, and then went on at one stripe's rate, beginning just as the first receivers finished. That was not traced.
A suspect is that a receiver which has finished leaves the fan-out before its inventory lists the copy, so that its heir is sent to the origin.

In mixed traffic with seed 2, seven Pods found no room and waited 6.5 s each, where our own scheduler refused nothing. Without them the mean is 0.27 s against 0.32. Why they found none was not traced.
With seed 1, three Pods had no room and our scheduler refused three starts, which its mean leaves out.
