# Pods' pins on the node

## The problem

Our launcher knows when a server has gone, because its keeper is the server's parent. For a Pod the agent has only the kubelet's word, and that
word is not enough. If a Pod is force-deleted while the kubelet is down, the restarted kubelet unpublishes its volumes while the container still runs.
Eviction truncates files to free their blocks at a steady pace, so a container that outlived its pin would read short files. The agent also cannot stop a Pod,
so the rule that a machine revives once its lost servers are gone would keep a node dead for as long as a Pod lives.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the pin is decided | In `Holdings`, as for a server. The grant of a mount takes the place of the launch, so it follows the same last look at the files | The `pin` runtime through the HTTP API. Every node would hold a token that can start anything, each volume would be its own pin, and a declared death would free a mounted copy |
| One process or two | An agent without capabilities, and a privileged driver that keeps no state. They talk over a Unix socket | One process. The part that faces the network would be privileged, and gRPC and the Kubernetes client would be loaded in every agent |
| How the driver learns a Pod's other volumes | It reads the Pod, which takes one `get` | Collecting the calls that arrive together. Nothing bounds the time between them, and two Pods with one volume each can wait for each other for good |
| When a pin ends | When every target is given back and a scan of `/proc/*/mountinfo`, begun after that, shows no mount of the copy | Watching the Pod, which leaves the API before its container ends. Blocking Unpublish, which the kubelet does not wait for in the case that matters |
| A target that is never unpublished | The driver releases it once the kubelet has removed the volume's folder | Asking the API server, which says nothing of the node's mounts |
| A declared death | The agent gives the pin a new id, and the adoption that follows a restore takes it in | A new claim, which a retired version or a changed namespace rule would refuse although the copy is mounted |
| Making the mount read-only | `open_tree`, `mount_setattr` and `move_mount`, which need Linux 5.12 | A bind and then a remount. Only the bind spreads from the driver's container to the node, and a crash between the two leaves a writable mount |
| CSI's messages | Eight descriptors built at import | Generated code, which needs a compiler at build time or a large file that nobody reads |

A mount does not say which Pod it belongs to. So a Pod whose copy another running pin has too ends its start at once, and only the last one waits for the mounts.
The version is marked as possibly mounted until a scan clears it, whoever leaves last. A node whose Pods just run makes no scans.

The agent could restart between a grant and its mount. The pin file is not synced and its write may fail, so the driver confirms each mount on the connection that
granted it, and undoes the mount if no answer comes. From then on the mount itself keeps the copy.

## Testing

The plan was to run the driver beside the kubelet, since a driver inside a Pod needs `Bidirectional` propagation and a privileged container, and we doubted that either works in
a user namespace. Both do. So the tests install the chart unchanged with Helm, and its DaemonSet and Deployment run under their own service accounts, with their read-only root
file systems and dropped capabilities. With no registry at hand, the image is busybox, and containerd's base specification lends it the checkout and its Python.

One fault was found by the first test of the state machine. A start that the store refused was noticed only at the next event, by when the catalog could have removed it,
so the Pod showed "waiting for the catalog" instead of `no_disk_space`. The refusal is now passed on at the moment of the rejection.

The real kubelet showed two more. It lets the call of a deleted Pod run on for its two minutes, so the node evicted copies and fetched one for a Pod that no longer existed.
The driver now reads a waiting Pod every 3 s and gives the call up. And the kubelet exits if it cannot list one of the host's cgroups, so tests must not make private ones.

## Disk pressure

The first version worked out the store's cap once, when the agent started. That fails on a disk that the kubelet shares: the store fills its share on a new node, and the images that are
pulled later take the disk past the kubelet's threshold. The cap now follows what others use, measured every 5 s. It moves only when three measurements agree, because evicted files
look like others' until their blocks are freed, and each dip would otherwise evict more.

## A warm Pod

`bench/warm_pod.py` times a Pod from its creation to its container's first line, with a copy of 200 MB on ext4. These are the medians of three or four Pods of each kind, on 32 cores that had other work.
In the first three runs that overbooked them two to three times, and the benchmark's priority was raised.

| Run | No volume | With a volume | With the gate too | From the claim to the mount |
|---|---|---|---|---|
| 1 | 0.21 s | +0.30 s | +0.36 s | 0.02 to 0.03 s |
| 2 | 0.26 s | +0.31 s | +0.33 s | 0.03 s |
| 3 | 0.49 s | +0.75 s | +0.74 s | 0.07 to 0.11 s |
| 4 | 0.22 s | +0.30 s | +0.33 s | 0.03 s |
| 5 | 0.28 s | +0.30 s | +0.44 s | 0.03 to 0.05 s |

Our share is the last column. The rest matches the 300 ms at which the kubelet polls for a Pod's volumes, of whatever kind, so a Pod that misses one poll waits for the next.
That is why the two commits before a mount were left as they are. A copy whose pages have left memory is read again first, which for 2 GB took 1.5 s on that host.

A trace with the kubelet's log at level 4 showed where the 0.3 s go, and that a Pod with an `emptyDir` loses the same. So does any Pod with the default service account token.

| Step | Takes |
|---|---|
| The kubelet's populator notices the volume | 0 to 100 ms |
| Its reconciler marks the volume as attached | 0 to 100 ms more |
| The reconciler's next pass calls Publish | 100 ms more |
| The driver reads the Pod | 6 to 22 ms, the longer with a new connection |
| The claim's commit, and `placed` | 10 ms, and 7 ms unless the gate's start is pinned already |
| Two looks at the files, the pin file and the mount | 10 to 22 ms |
| The Pod's worker looks for its volumes | Every 300 ms from the start |

A Pod misses the first look, and loses 0.6 s, when the kubelet's two waits leave less than our 30 to 60 ms. With independent phases that is 5 to 18% of Pods. The earlier misses were medians of three or four Pods on an overloaded host.
Two ways to shorten our part were turned down. A watch on the node's Pods would let the claim go ahead of the call, but needs the right to list every Pod.
Keeping the connection warm would save about 10 ms, for a call every 30 s from every node.

## Each known pitfall

| Pitfall | Test in `tests/kubernetes`, or limit in the guide |
|---|---|
| Unpublish comes while a container still runs | `the_pin_outlasts_the_kubelets_unpublish`, `a_force_deleted_pod_keeps_its_pin` |
| A Pod leaves the API, a start is lost or the agent restarts under a mount | `a_pod_whose_copy_is_found_damaged_is_evicted`, `through_a_declared_death`, `a_mount_alone_keeps_its_copy` |
| Each failed Publish doubles the kubelet's pause, it shows nothing meanwhile, and it garbles `%` | `a_cold_pod_shows_progress`, `a_fetch_outlives_its_call`, `a_refused_pod_says_why` |
| No Unpublish follows a final error | `a_refused_pod_says_why_and_holds_nothing` |
| A restarted container is not verified again | A limit until after 0.5.0: see [the fix](bugs/container_restarts_unchecked.md) |
| A restarted kubelet repeats Publish | `through_restarts_of_the_agent_the_driver_and_the_kubelet` |
| A bound Pod with no room keeps its GPUs | A limit, with `a_pod_without_room_says_so` |
| A new node gets Pods before its driver | `a_new_nodes_taint_is_removed` |
| A nomination may be dropped, and autoscalers skip nominated Pods | A limit, with `the_affinity_steers_even_if_the_nomination_is_dropped` and `rule_nodes_out_until_none_is_left` |
| Karpenter refuses the host name's label | The same test requires our own label. Karpenter was not run |
| Required terms can only be narrowed | `strict_steering_narrows_each_of_the_users_required_terms` |
| A gate stays while its controller is down | `the_standby_takes_over`, and a limit for both being down |
| The image is pulled after the mount | A limit |
| Any namespace can name any version | `a_refused_pod_says_why`, `a_refused_pod_stays_gated` |
