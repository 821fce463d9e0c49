# Testing Pods under faults

## The problem

The tests of the Kubernetes code were written with it, and try one fault at a time. Nothing had run Pods under constant eviction
while several things failed at once, or tried Pods that are valid but odd. So `tests/support/faults/pods` and a review were done apart from that code.
The promises are listed in `docs/promises.md`. Unlike [the first suite](fault-testing.md), this one was written after reading the source.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who calls the driver | Stand-in kubelets, with a new gRPC connection for each call | The real kubelet gives one node, and cannot be made to hang up or unpublish early at will. The agent's socket alone would leave out the driver |
| What a container is | A process with its own mount namespace, which binds the volumes and hashes them every 0.4 s | Hashing the kubelet's folder sees nothing after Unpublish, which is when a pin is most at risk |
| Where it lives | A suite beside the first, which borrows its cluster, faults, models and operator | One mixed run. The checks on servers would each need an exception for Pods |

The stand-ins exaggerate the real kubelet's habits. One Publish in five is given up within 0.3 s, about a third of containers outlive their
Unpublish by up to 5 s, running Pods are published again, and a final error is never followed by Unpublish.

## What was found

The runs found one fault. In seed 22 an agent was paused, and a Pod went 10.2 s with no event: the driver's first time-out, after 4 s, only began the
quiet period that spares short waits an event. That period now begins with the call, and every time-out makes an event.

Reading the code beside the kubelet's source and runc's release notes, and giving odd Pods to a real API server, found these.

| Fault | How it was shown | Fix |
|---|---|---|
| A container could rewrite the copy that other Pods run on. From 1.2 on, runc makes a bind mount writable unless the Pod asks for read-only, and the driver did not require that | With the real kubelet and runc 1.4.1, a root container appended to both files. The tests' runc 1.1.5 hides it | A volume without `readOnly: true` is refused. The kubelet then forces every mount of it to be read-only |
| A Pod of any namespace that asked for `1E3` or `1e30` GPUs raised an error that nothing in the gate controller catches, on every start | The API server accepts both, and lightkube's parser neither | Both are counted |
| When an admission policy refused the patch that lifts a gate, the Pod stayed gated while its condition said that the copy was present | A ValidatingAdmissionPolicy | The condition shows the refusal |
| A Pod's start had no bound on its size, and is stored even when its namespace is refused | A Pod with 2,000 volumes | It has the bound of other starts |
| The gate controller could update every Lease in its namespace | `kubectl auth can-i` | Only its own |

A wrong guess: that the HTTP client could swallow a cancellation, and so hang the driver's `_first_of`. Cancelling a request at each of its first 45 steps never did.
An admission policy could narrow the gate controller's right to patch Pods and Nodes. It would run on every patch of a burst and was not timed, so that right is a stated limit.

## Runs

Four nodes with 8 MB disks and three controllers, on one busy host.

| Seed | Options | Faults | Pods, and those mounted | Reads, and those after Unpublish | Longest silence | Violations |
|---|---|---|---|---|---|---|
| 1 | 30 s | 22 | 270, 163 | 1,040, 374 | 5.2 s | 0 |
| 11 | 240 s, `--disasters` | 160 | 1,324, 761 | 6,866, 1,884 | 6.0 s | 40 `silent_pod`, by a fault of the suite |
| 12 | 240 s, `--link 1MB/s` | | | | | Hung, by a fault of the suite |
| 11 | Again | 167 | 1,205, 658 | 6,655, 1,776 | 6.5 s | 0 |
| 12 | Again | 148 | 1,190, 486 | 4,056, 1,326 | 5.6 s | 0 |
| 21 | 360 s, `--disasters --link 3MB/s` | 245 | 2,138, 1,046 | 8,101, 2,831 | 8.2 s | 0 |
| 22 | 270 s | 188 | 1,835, 1,174 | 9,008, 3,078 | 10.2 s | 1 `silent_pod`, by the product's fault above |
| 22 | Again, after the fix | 185 | 1,780, 1,122 | 8,492, 3,031 | 6.2 s | 0 |

In seed 11 the watch listed old events again after the API server restarted, and they were recorded as new. Each is now recorded once, which also keeps
a repeat from passing for a sign of life. In seed 12 `asyncio.wait_for` swallowed the cancellation of a Pod during a reboot.

| Sabotage | Reported as |
|---|---|
| `mount-scan`: a mount alone keeps no copy | 19 `pinned_copy_changed`, 4 `mount_writable`. Its first run ended with no verdict, because a container could not bind a deleted copy; that is now recorded as an empty folder |
| `namespace-check`: a claim is not checked | 2 `mount_not_allowed` |
| `pod-events`: the driver writes no events | 10 `silent_pod` |
| `pod-release`: Unpublish ends no pin | `no_convergence` |

## A second reading, for 0.5.0

The three changes that were made to the suite after its first runs were read again, apart from whoever made them. None loosens a check: recording an event once removes
signs of life, the second only cancels a Pod again, and an empty folder is judged as wrong bytes. But one excuse was too wide. A Pod on a node that had lost its pin files could go without a start for the rest of its life.
It must now have one within 20 s, unless its driver restarted too ([why](kubernetes-credentials.md#two-limits-that-were-faults)). These runs used that check, and gate controllers with only the gate token, on a host overbooked three to eight times.

| Seed | Options | Faults | Pods, and those mounted | Reads, and those after Unpublish | Longest silence | Violations |
|---|---|---|---|---|---|---|
| 3101 | 240 s, `--disasters` | 139 | 1,520, 734 | 6,295, 2,069 | 5.0 s | 0 |
| 3202 | 240 s, `--link 2MB/s` | 141 | 1,332, 669 | 5,113, 1,563 | 5.2 s | 0 |
| 3303 | 120 s of lost pin files, full disks, crashes and restores | 81 | 857, 497 | 3,333, 1,166 | 4.7 s | 0 |

## Not covered

Enrolment by request, cuts between Kubernetes' own parts, changes to `allowedVersions`, `retire`, `purge` or a deleted Node under load, slow links and real power loss (`--hosts`), rot that moves no
time stamp, and files large enough to be pinned before their write-back. The stand-ins share the driver's message definitions, which only the real kubelet's tests check.
