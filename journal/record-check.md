# One record check for all features together

## The problem

Groups, reloads, in-memory releases and sites each had a fault suite of their own, and teams and quotas had only
simulations. Nothing ran them at once on real processes. Nobody but their authors had tried the shedding of calls, restarts
of servers with no catalog, teams in a guest, teams beside nodes of 0.6.0, or a drain's deadline.

```sh
python -m tests.support.faults.fleet run --seed 1 --seconds 180        # about 6 minutes on 6 cores
python -m tests.support.faults.fleet run --seed 1 --upgrade-from OLD   # about 10 minutes
python -m tests.support.faults.fleet check DIR/record
```

OLD is the folder that `pip install --no-deps --target OLD .` fills from a checkout of 0.6.0.

## A run

There are two trusted sites and a guest, or three and a guest with `--sites 4`. Each has three controllers and four
machines, whose disks stay 85 to 90% full. Clients use raw HTTP and record every call and event. Publishers use the Python
client. Servers lock a file for each GPU, hash every copy that they are given, and hash it again every two seconds.

- Three streams of deltas run under rules of `retain`. Two live in memory, and one of those is in parts.
- Each site has four deployments. Three follow those streams, mostly by reloads, while their counts and two attachments change.
  One is of groups, one is preemptible and fills the site, and two belong to teams. The guest's are set through a trusted site.
- Clients of two teams with quotas, and an admin, ask for starts here, in another site or anywhere. Most are in the first site.
- Sites race to save one name. Tokens are made in one site and revoked in another. Each team asks for the other's things.

Faults are dealt from shuffled decks, and a run goes on until all 35 kinds have occurred. Controllers and agents are killed,
crashed, paused, cut off in either direction, and given full, old and empty disks. Whole sites are frozen, powered off,
brought back with old or empty machines, cut off, left without a catalog while their servers crash, and flooded over 2,400
connections. The summary counts each feature and fault. A pass says nothing of what its line `never occurred` names, so run more seeds until all has.

The record is divided by site, so that the checks of a lone cluster, of groups and of reloads judge each site unchanged. They
are not told of cuts between sites or of floods, so neither excuses anything. A second, separate checker would have repeated
about 1,000 lines. `tests/unit/fault_checks/test_fleet_checks.py` plants 64 violations in a sound record. No live run is in
the test suite, since dealing every fault once takes three minutes of six cores.

## The promises

The first four are the brief's. The numbers are those of [the manual](../docs/concepts/promises.md).

| Promise | How the record checks it |
|---|---|
| 1.1, 1.2, 6.2, 7: a server gets the published bytes, and they stay | `wrong_bytes` compares each launch, reload and attach with what was published, or with that rank's part. `pinned_copy_changed`, `hook_ran_twice` |
| 1.4: launched only where and after it is placed | `launch_without_placement` by rank, machine and GPUs; `weights_before_placed`; `not_as_asked` |
| 1.5 to 1.7: `running` is true and pinned, GPUs are freed last, disks keep their cap | `running_without_server`, `running_unpinned`, `freed_while_alive`; `disk_over_cap` measures each disk and memory folder twice a second |
| 2.1, 2.2, 11.2: one content for a name, in all sites | `version_changed`, `version_lost` |
| 11.2: only where its terms admit it | `held_where_not_allowed`, by servers, lists of copies and the bytes on the links; `guest_learnt` reads all of a guest's answers |
| 9.4, 11.2: `retain` takes nothing that is needed, and a purge lasts | `retired_while_needed`, `purged_while_used`, `purge_undone` |
| 3.1 to 3.3, 3.7: starts, reads, keys and events | `start_lost`, `went_backwards`, `key_broken`, `stream_broken`. A flood's starts must be exactly those that it was told of, and it never repeats a request that was shed |
| 3.4 to 3.6, 11.4: launched once in the whole fleet, on GPUs of its own | `launched_twice`, `adopted_wrongly`; `gpu_shared` in the catalog and among processes |
| 3.8: acknowledged settings stay | `stop_ignored`, `deployment_reverted`, `attachment_reverted` |
| 3.9, 3.10, 11.3, 11.6: only its own machine's fault ends a start | `ended_without_cause`. It does not ask why a deployment stopped a replica |
| 4.1 to 4.3, 11.5: an answer in 10 s | `slow_answer`, also for calls that are passed on and for a flood's own; `no_answer`, `bad_answer`, `needless_outage` |
| 4.6, 4.7, 4.9: progress or a true reason | `no_reason`, `false_reason`, `silent_start`, `stuck_start` |
| 4.11: recovery with no operator | `no_convergence`. The servers themselves must name the right count, release and attachments. Every kept version must run in every site that it admits, and the older tags must be purged. `node_failed` is any traceback in a log |
| 5.1, 5.2: silent machines, and restarts with no catalog | `silent_offered`, `wrongly_listed`, `not_restarted` |
| 6.1: groups are whole | `partial_group_offered`, `partial_group_left`, `holds_and_waits`, `never_placed` |
| 6.3, 6.4: what a router is told is so, for a whole drain | `listed_with_another_version`, `attached_but_not_loaded`, `reloaded_without_drain`, `detached_without_drain`, `stopped_without_drain` |
| 8.1: preemption | `preempted_wrongly`, `preempted_early`, `left_drained`. Only a deployment's drain is timed |
| 8.2, 8.3: teams and quotas | `teams_mixed` reads every answer to a team; `revocation_undone`, `token_lost`. `over_quota` judges plain starts, and not a deployment's growth |
| 9.1: a rolling upgrade | All of the above, with `--upgrade-from` |
| 9.7: a drain's deadline | `deadline_missed`, also if the machine is cut off or its agent restarts |

This record cannot show the following. The other suites and tests that the manual names have them.

- Damage to copies, deltas or the origin, and custody (2.4 to 2.7, and half of 7.1). Nothing rots in a run.
- The loss of unsynced writes. The lab's loss of power drops memory, but not the page cache.
- Slow links, disks and controllers, and the Python client's waits (4.4, 4.5, 4.8). Wrong clocks, clones and `status` (4.10).
- Unhealthy servers, a roll's limits, halts and canaries (5.4, 5.5). Adoptions are counted, but none is demanded (5.3).
- That a quota holds up no roll, beyond the final convergence (8.3). Cordons (9.7).
- Restores, takeovers, joins and removals (9.2 to 9.6), confinement (1.3, 9.8) and Pods (10).
- The brief's scale, and how much a burst takes from the origin.

## What it found

| Bug | How it showed | Fix |
|---|---|---|
| `retain` purged a tag that a guest had begun to use after the rule had looked | `purged_while_used`, seed 1, while the origin was away | A rule also needs the consent of the guests that the version admits. Only their refusal counts |
| Deleting a deployment unloaded its adapters at once, under the requests that were draining | `detached_without_drain`, seed 2 | They stay until the server ends |
| A replica that had just left the endpoints, for a reload or a preemption, changed an adapter's version with no drain | The same, seeds 2 and 3. It was also counted as one of those that served the name | It drains, and is not counted |
| A withdrawal of a rule lost to an earlier setting from a site with a faster clock, and the rule went on purging | The simulation of retention, seed 1, once the first fix had moved its schedule | A setting that some site has not heard is acknowledged only after 4 s. Clocks that are further apart can still do this. Letting the rule that keeps more win among close times is not associative, so sites would not agree |

These looked like bugs and were not, so the checks were narrowed after they had seen data.

- A start that is stopped from afar before it is known to be placed may still get its machine. `explain` is answered by the
  site that runs it, and can be ahead of the site that was asked. The manual did not say so, and now does.
- A name's last serving replica changes its version with no drain, by design. Two ways to recognise that case gave false
  alarms, one of them because an event's attachments may be newer than the event.
- A replica that one site has refused runs in another under the same id.
- A group's other ranks are ready at their launch unless the runtime probes them.
- `upgrade_unfinished` is a 409 that is not about the key.

## Upgrades

The existing tests opened whole clusters and archives of 0.3.0, 0.5.0 and 0.6.0, and upgraded 0.6.0 under the old load. None
used teams or sites afterwards. With `--upgrade-from`, 0.6.0 makes the cluster and all the load but that for sites runs from the outset. One
node is upgraded between each two rounds of faults, so teams, deltas, groups and hooks begin beside old agents.
`test_earlier_clusters.py` now has each earlier release's cluster found a fleet, whose new site runs an old version for a team.
Neither found a bug of the upgrade.

## An independent record for 0.9.0

A model that wrote none of the code ran five records of 150 to 180 s, each with a mirror and a restore, while stores were
stopped, cut off, emptied of files and rotted. Two had one site and three had three. The last two followed the last change of
the source. Together they had 33,821 calls, 2,854 starts and 145 faults of nodes. No last copy went and no disk passed its cap.

The checker reported something in each, and none was rerun. One report was the product's fault: a read that waited for a
cut-off site just after a restore showed a dead server as well, which is a [known issue](../docs/known-issues.md). The others
were what a restore gives up, servers that could not have served, and a refusal that was replayed under its key.
