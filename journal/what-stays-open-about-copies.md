# What stays open about copies and servers, and why

**Problem.** The known issues and the journal admitted faults that no script showed. Each was checked against the code again. Those that could be fixed have entries under `bugs/`. This one has the rest.

## Rot at the origin after its last read

An eviction can only rest on bytes that were read before it. The first byte of 140 GB is most of a minute old when the last arrives, and rot a second after the eviction loses the version just the same. So no rule closes the window, and a rule can only choose its length.

We tried shorter ones in the simulator, on `sole-victims`, by replacing `read_counts_s`. Seeds 1 and 2 gave the same figures.

| A read counts for | p99 of the wait, in floors |
|---|---|
| Up to ten minutes, as now | 3.61 |
| Up to a minute | 3.87 |
| Nothing, so that each eviction reads again | 5.68 |

The last row is 0.6.0's whole read in front of the start. It also ends the sharing of one read among custodians and sites, which this workload does not show. It would take ten minutes off an exposure that goes on for as long as no machine holds the version. So the window stays, with an expected failure in `tests/contract/origin/test_old_evidence.py`.

## A reboot takes a version in memory whose base was evicted

The base goes only after the check that any eviction needs, so the reboot costs no more than that eviction would have. Three fixes were built, and all were undone.

| Option | Verdict |
|---|---|
| Take an idle version out of memory when its base goes | `test_a_release_that_is_kept_after_its_base_has_gone_outlasts_a_reboot` then lost a version that is saved today, since the origin's loss came later and the spare in memory was all that was left |
| Give the base of a served version its lease | Placement already keeps that room, so it would only refuse starts for the sake of the deltas' few bytes |
| Write a served version in place of idle copies | [It kept another deployment down](bugs/backing_takes_a_crashed_replicas_room.md), which is worse than the fault |

The expected failure is in `tests/unit/policy/test_in_memory.py`.

## The deaths of both processes that lock a warm start's pages

The kernel takes a dying process's mappings apart before it closes its descriptors or tells anybody. So no signal can precede the end of the lock. These options were weighed on paper, and none was built.

| Option | Verdict |
|---|---|
| Have the kernel send SIGSTOP when the tie closes, by `F_SETSIG` | It saves the keeper's wake-up, but still comes after the pages are free, and reaches only one process group |
| Pause at the first death | It helps only if the two do not die together, and stops a server that is safe |
| The keeper locks the pages too | It takes a third death, after which the kernel ends the server, but again only once the mappings have gone. The keeper would be the largest process on the machine, so the kernel's killer could end sound servers, and its mapping would keep a reload from unmounting the old copy |
| The server inherits pipes that hold the pages | Only root gets enough pipes, and a server may close them |
| Wait for the read | It is safe, and makes every warm start 80 times slower. A runtime gets it with `direct_io = true` |

A wrong byte takes both deaths, rot in a page that the server has yet to read, and that page's reclaim and reading within the moment. The expected failure is in `tests/system/faults/test_shielded_servers.py`.

## A relaunched replica without its attachments

Promise 5.2 wants a new server on the port that routers hold, and 6.3 wants no answer there until its attachments are back. But an `http` hook needs that same port, and no hook runs before the server is ready.

| Option | Verdict |
|---|---|
| Launch no such replica again | It breaks 5.2, and lets one crash in an outage take the base model down too |
| Launch it on another port, and relay the old one once the hooks have run | It keeps both, but puts a proxy in front of a server's traffic for the rest of its life. Not built |

The first was [chosen later](bugs/relaunched_replica_lacks_its_attachments.md), since a right answer comes before availability.

## A publisher reads every team's weights at the own origin

Letting a pass read only its team's versions is not enough. A pass can list every hash, and save a version of its own that names them. A save would need proof that the team had each file, which a link in place cannot give. It was not built.

## Limits that the agent cannot see past

| Fault | Why it stays |
|---|---|
| An operator's own `on_load` succeeds and loads nothing | A server may load lazily or from rank 0, so not even a copy that nobody has opened is evidence. The shipped hooks [prove what they load](proving-what-vllm-loads.md) |
| What root keeps in a private folder of the store is not counted towards the cap | An ordinary user can neither list nor delete it. A full file system is handled whatever the cap says |
| A daemon's wrapper, or the owner of a `pin`, can mount the copy writable | They act as root outside the agent's namespaces, and an ordinary agent cannot mount anything where they look. The manual says to mount it read-only, and the next check finds a change |
| A disk below 0.6 MB/s can fail a `verify` | The reason is true, and nothing is called damaged |
| The origin and all three custodians rot unseen | Only a whole read in front of [every eviction](stale-evidence.md) would show it |
