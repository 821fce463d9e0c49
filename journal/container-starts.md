# Holding a container back until its copy has been checked

**Problem.** CSI has no call for a container's start. 0.6.0 held the kubelet with a kernel lease on its private file `etc-hosts`, and guessed
from time stamps which starts it had missed. Three tests were marked as expected to fail. A container started unchecked while the driver and the agent were down, and so did
an ephemeral one with its own `/etc/hosts`. A Pod stayed barred if no driver that knew the bar followed.

All of it had one cause. The open state was the resting state, and a living process had to close it in time.

## Options

| Option | Result |
|---|---|
| An NRI plugin that supplies the real mount | Built as `bench/nri_hook.py`. It cannot keep a container from starting: see below |
| `etc-hosts` as a link that dies with the driver | On paper. It fails closed, but still misses a container with its own `/etc/hosts`, and rests on a private file |
| `etc-hosts` as a link to `/proc/PID/fd/N` | On paper. Once the process id is used again, the kubelet writes to a stranger's file |
| An autofs trigger | On paper. It cannot be mounted in a user namespace, so the confined kubelet could not test it |
| The copy itself served by FUSE | On paper. Every read would pass through the driver, and running servers would die with it |
| **The volume's path as a link through a FUSE folder** | Chosen |

### NRI

Kubernetes 1.34 and containerd 1.7.24, with `restartPolicy: Never`. The volume is an empty folder, which the plugin replaces.

| The plugin | The container |
|---|---|
| Passes it at once | Ran on the copy |
| Refuses it at once | Was refused |
| Passes it, and the mount has a `subPath` | Ran on an empty folder, since the kubelet had already bound that part of the empty one |
| Needs 3 s, and would then refuse | Ran on an empty folder. The runtime gives up on a plugin after 2 s, and goes on |
| Is down | Ran on an empty folder |

No wrong byte is read, but the container starts, and a Job would fail for good. Making the plugin required takes the runtime's validator, which each node's operator must turn on.
That could not be tried: Debian's newest containerd, 2.1.9, has no such setting, and conda-forge has no containerd. 2.1.9 also starts no Pod in the test sandbox, which has no cgroups.
NRI is off by default in 1.7 and absent from 1.6, so a second mechanism would have been needed beside it. That second one, once built, left NRI nothing to do.

### The turnstile

The copy is mounted beside the kubelet's target, and the target is a symbolic link to a link in a FUSE folder. CRI asks runtimes to follow a mount's links, and the kubelet follows them for a `subPath`.
The driver answers `readlink` only after a check, and names the real mount. With no driver the kernel fails the look-up, so no container is made and the kubelet tries again.
It needs no setting of the runtime and no change to a Pod. Containers that mount no copy no longer wait.

The tests of containers' starts run on containerd 1.6.20. On 1.7.24 they pass up to the one that kills the runtime: in the sandbox that release loses every Pod when it restarts, also with no Weightline installed.

The file system has six operations and no state, in about 120 lines. libfuse would have added a native package to the image, and a second event loop.

- A runtime follows the link several times for one container. With a check for each, the second would count as relying on the first, which orders a read of the disk. So a verdict first served for 0.2 s. Then a container was damaged, crashed and restarted within 0.3 s of its fetch, and read the wrong bytes, apparently on the first one's verdict. Each reading of the link now gets a check. What that costs has not been measured.
- The first version let a reader take the result of any check that was under way. A driver that is paused with the agent's answer unread would then pass a container on an old verdict. The agent now stamps its answer.
- A hung driver holds the runtime without limit, where the lease ran out after 45 s and let the container start. The chart's liveness probe ends it.
  At first it did not: FUSE takes look-ups in one folder one at a time, so the probe queued behind the runtime where it could not be killed, and the driver was still there after 200 s. Look-ups are now parallel, and the container started after 110 s.
  With no grace period after the probe it was 81 s. A restart of the kubelet begins the probe's count again.
- The first version ignored interruptions, so a containerd that was killed while it was held took 30 s to die.

## Running Pods in an upgrade

A mount point cannot be renamed, and unmounting it first would show an empty folder for a moment. But the rule holds only in the caller's own namespace. A thread makes a private one, unmounts
the target there, and exchanges it with the link. The mount moves in every other namespace, in one step. The same exchange goes back, which is what `node.plainMounts` does before a rollback.

Going back cannot be automatic. `helm rollback` runs only the older chart's hooks, and a driver that handed its Pods back whenever it stopped would leave them unguarded in every upgrade.
Notes have a new suffix, because a driver of 0.6.0 would crash on one whose target is a dead link, and so serve no new Pod either.

## A warm Pod

The kubelet looks for a Pod's volumes every 0.3 s, so a mount that takes 0.1 s often costs a second wait. `bench/warm_pod.py` on a busy host, as the median beyond a Pod with no volume:

| | Claim to mount | Later by | Over 0.5 s |
|---|---|---|---|
| 0.6.0, 200 MB | 0.11 s | 0.30 s | 3 of 8 |
| The turnstile, 200 MB, on a busier host | 0.13 s | 0.61 s | 8 of 12 |
| The turnstile, 1 MB | 0.03 s | 0.30 s | 0 of 10 |
| The turnstile, 400 MB | 0.03 s | 0.32 s | 0 of 8 |
| 200 MB, with its disk read after the mount | 0.03 s | 0.32 s | 0 of 8, and 2 of 8 with the gate |

The turnstile was not the cause. A copy of up to 256 MiB had its disk read before its pin. A Pod now follows the servers' rule there, and the rest of that read is awaited by its first container,
while the kubelet polls. Rot beneath such a copy now costs the Pod, where a repair used to save it.

The first version only put off the container's own check until the read had passed. That left three ways round the read, none of which 0.6.0 had: another Pod's check of the same copy,
the credit of a slow check before the mount, and a restart of the agent, which forgot that the read was owed. Now the request itself waits, until this agent has let one of the Pod's containers start.
The price is one more read of a small copy, at a Pod's first restart under a new agent.

## Cost

While a node has no driver, none of its containers that mount a copy can restart. That is the promise, but a bad image now costs restarts as well as new Pods. Nodes need the kernel module `fuse`.

## Tests that changed

`test_barrier.py` went with the barrier. Its expected failure asked that a container start once no driver is left, which is the opposite of the promise. What remains of that bug is
a bar that nobody can lift, and `test_chart_upgrade.py` shows that one left by 0.6.0 is lifted, and that Pods can be handed back.
Three tests that asked for a check *after* a start, or for a refusal of Pods with their own `/etc/hosts`, now ask that no such container starts on damaged bytes.
The fault suite used to excuse any damage since the mount, and now excuses only damage since the container was asked for.
Its new fault `rot` often lands between the mounts of a Pod's two volumes, and the second is then refused as damaged. The judge knew no such refusal. It now accepts one only
if the Pod had a mount, and the suite had damaged one of that Pod's copies on that node since its first call.
