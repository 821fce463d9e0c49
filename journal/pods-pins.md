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
