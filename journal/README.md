# The journal

Each entry records one design decision: the problem, the options with their numbers, what was chosen, and what failed. The [manual](../docs) describes
the product as it is now, and [performance.md](../docs/performance.md) has the current figures.

An entry's figures are those of its day. Older entries also use the file and class names of their day, many of which changed in commit `2a8d2fe`, and
may name benchmarks that have since been deleted. Commit `2a279bf`, which is release 0.3.0, has all of those.

## Starting points

| Entry | Subject | Superseded |
|---|---|---|
| [prior-art](prior-art.md) | What the design takes from other schedulers and caches | |
| [baseline](baseline.md) | Commit `a256489c4535317725ea675ea10a8e790be605fa`, the first that worked end to end | |

## Placement and caching

| Entry | Subject | Superseded |
|---|---|---|
| [warm-copies](warm-copies.md) | The planner, and the value of a copy | |
| [holding-back](holding-back.md) | Letting a machine empty for a large replica | |
| [deployment-state-machine](deployment-state-machine.md) | Counts, rolls and rollbacks | |
| [placement-and-warming](placement-and-warming.md) | The first planner | By warm-copies, except its last three sections |
| [reserve](reserve.md) | Keeping machines idle for bursts | By warm-copies |

## Transfers

| Entry | Subject | Superseded |
|---|---|---|
| [fan-out](fan-out.md) | Striped trees | Its repairs and numbers of stripes, by fan-out-at-scale |
| [fan-out-at-scale](fan-out-at-scale.md) | Repairs in place, and more stripes | Its repairs and windows, by fan-out-time-budget |
| [fan-out-time-budget](fan-out-time-budget.md) | Packets and windows that fit a slow link | |
| [fan-out-rivals](fan-out-rivals.md) | The trees against a swarm and libtorrent | |
| [real-machines](real-machines.md) | Links that are capped from outside | Its rebuilding of trees, by fan-out-at-scale |
| [first-hop](first-hop.md) | Why the origin's readers held up their trees | Its throttle, by origin-reader |
| [origin-reader](origin-reader.md) | Reading distant object storage | |
| [slow-sources](slow-sources.md) | Leaving a source that trickles or cannot be reached | |
| [codec](codec.md) | Packing floating-point weights | |
| [peer-frames](peer-frames.md) | Encrypted frames in place of TLS records | |
| [native-runs](native-runs.md) | Moving a run of chunks in one native call, and the cipher that allows it | |
| [relay](relay.md) | Forwarding from memory, and the limit on cores | By native-runs, but for the limit |
| [fast-tls](fast-tls.md) | A native loop for TLS | By peer-frames and relay |

## The agent

| Entry | Subject | Superseded |
|---|---|---|
| [store-without-blobs](store-without-blobs.md) | The layout on the disk | |
| [verify-before-pin](verify-before-pin.md) | Re-reading a copy, or trusting it | Its rule of 60 s, by memory-tier |
| [memory-tier](memory-tier.md) | Proof that verified pages have stayed in memory | |
| [pin-before-write-back](pin-before-write-back.md) | Starting before the disk has the copy | |
| [pins-and-adoption](pins-and-adoption.md) | Keepers as the record of a pin | |
| [compile-once](compile-once.md) | Publishing a server's compile cache | |
| [server-namespaces](server-namespaces.md) | What a server can see | |
| [read-only-copies](read-only-copies.md) | Ways to stop a server from changing its copy | Its mounts, by server-namespaces |
| [around-the-fetch](around-the-fetch.md) | The time that eviction, writing and launching add | |
| [agent-threads](agent-threads.md) | An agent's threads and memory | Its reading of the origin, by origin-reader |

## Kubernetes

| Entry | Subject | Superseded |
|---|---|---|
| [pods-pins](pods-pins.md) | When a Pod's pin may end | |
| [steering-pods](steering-pods.md) | Scheduling gates and nominations | |
| [kubernetes-credentials](kubernetes-credentials.md) | The gate's own token, and how nodes enrol without one | |
| [controllers-in-pods](controllers-in-pods.md) | Running the controllers as a StatefulSet | |

## The catalog and the controllers

| Entry | Subject | Superseded |
|---|---|---|
| [single-writer](single-writer.md) | The fence, whole-state messages and request keys | |
| [safe-rejoin](safe-rejoin.md) | A catalog replica whose disk may be old | Partly, by [reopening](reopening.md) |
| [reopening](reopening.md) | Resuming a quorum after a restart of all, and the default etcd | |
| [catalog-failover](catalog-failover.md) | Not waiting on a dead etcd leader | |
| [catalog-sizes](catalog-sizes.md) | Very large commits, and a full catalog | |
| [slow-and-returning-members](slow-and-returning-members.md) | Moving the lead off a slow member | |
| [adoption-after-restore](adoption-after-restore.md) | Servers that ran on through a restore | |
| [control-plane-scale](control-plane-scale.md) | 10,000 machines | |
| [free-leader](free-leader.md) | Spreading agents over the standbys | |
| [starvation](starvation.md) | A controller that is short of CPU | |
| [trust](trust.md) | Certificates, tokens and enrolment | |
| [machine-identity](machine-identity.md) | Clones, and ends that stay final | |
| [name-look-ups](name-look-ups.md) | Slow name servers | |

## The API, clients and publishing

| Entry | Subject | Superseded |
|---|---|---|
| [api-events](api-events.md) | Events that resume on any controller | |
| [api-lists](api-lists.md) | Lists that cost only their output | |
| [api-overload](api-overload.md) | Floods of calls | |
| [large-stops](large-stops.md) | Stopping tens of thousands of starts | |
| [client-failover](client-failover.md) | Asking a second controller | |
| [reconnect-storms](reconnect-storms.md) | Every client coming back at once | |
| [mistyped-input](mistyped-input.md) | Input that is wrong but valid | |
| [console](console.md) | The web console | |
| [publishing](publishing.md) | Uploads, and the origin's layout | |
| [origin-damage](origin-damage.md) | Files that the origin has lost | |

## Testing

| Entry | Subject | Superseded |
|---|---|---|
| [fault-testing](fault-testing.md) | The fault suite, and what it found | |
| [fault-testing-pods](fault-testing-pods.md) | Pods under faults, and a review of the Kubernetes code | |
| [simulating-faults](simulating-faults.md) | The seeded simulation of real controllers | |
| [stand-ins](stand-ins.md) | Passing the world in, the fakes that remain, and the size of an install | |
| [cutting-links](cutting-links.md) | Partitions and crashes without root | Where the nodes read the switch, by stand-ins |
