# Drills and takeovers

## The problem

Release 0.6.0 let a new cluster restore another's backup, and inferred whether that was a drill or a real takeover: from wall clocks, and from whether a machine
had ever enrolled. Each takeover could change the cluster's id, so the lasting facts had eleven fields and a merge that depended on order. A recovery then united the retirements of every
cluster on the origin. Over twenty entries in `bugs/` mend this case by case, and four known issues were left, one of which lost data.

Neither the simulation nor the fault suite had ever held a drill, so the first step was a simulation (`tests/support/simulation/disasters.py`). It runs two live fleets and any number of standbys on one origin.
The API's handlers, the founding, the recovery, the scheduler and the agents' logic are real; etcd and the bucket are dictionaries beneath the real clients. Each run takes 14 random steps, and in a drill the operator tries everything harmful.
On 0.6.0's design, with the new refusals left out, 100 seeds gave these first failures:

| First failure | All checks | Without the check on writes, and with others' versions tolerated |
|---|---|---|
| A drill wrote to the origin | 71 | |
| Another cluster's version appeared | 20 | |
| A live version was retired or purged, or a retired one purged | 0 | 41 |
| A standby refused a backup that it should take | 0 | 14 |
| A machine that was given up was awaited again | 2 | 4 |
| A server was stopped | 0 | 2 |
| Others, such as another cluster's machine in the catalog | 0 | 5 |
| None | 7 | 34 |

## The design

The operator says `--drill` or `--take-over`, and `catalog/succession.py` checks that the word fits. All else follows from four records.

| Record | Replaces |
|---|---|
| A drill gets a new id, which begins with `drill-`. While a controller knows such an id, its bucket refuses writes | Guessing from clocks and enrolments |
| `predecessors`: the clusters that an operator said this one goes on from. Only their lists and its own are read | `took_over` with its times, the change of id, its gossip, and the union of all lists |
| `released_key`: one lost key for each inherited machine, which `declare-dead` or `forget` revokes | `lost_key`, `older_keys`, `lost_keys`, `replaced_keys` and `former_keys` |
| `versions/*.by-ID` at the origin: a cluster has saved a version that another claimed | Importing every claim at the origin |

Lists are now merged by union, or by the later of two dated values, in any order.

## Options that lost

- **The authority as the cluster's identity.** Authorities are rotated, and the id is in every claim and backup already. The serial numbers of the controllers' certificates settle only the case of a controller that has lost its id.
- **A `drill` field in the header.** It would also have been needed in the list, the backup and the gossip, and each could be lost apart. The id travels to all four. A new id for each drill also drops the last drill's facts, with no rule.
- **Refusing a drill's `publish` only at its commit.** The client uploads first, with credentials of its own. So its first call now says that it is about to publish.
- **Read-only credentials alone.** The runbook asks for them, but the product cannot check a bucket's policy, and a slip would lose data.
- **Promoting a drill.** It would save one `init`, and bring back the question of which of its facts are real.
- **One object at the origin for each fact.** A recovery would read one object for each machine and retired version, and 0.6.0 could not read them during an upgrade. The lists were already written under new keys only.
- **Importing no keys at all,** with the awaited machines as bare names. Giving a machine up must outlast the next restore, and a name can be used again, so it needs a key to revoke.
- **Taking over while the origin is away.** 0.6.0 allowed a repeat, for which controllers told each other of takeovers. Now another cluster's backup always needs the origin, and the runbook ends with a backup of one's own.
- **Converting 0.6.0's `took_over` to `predecessors`.** It may be a drill's, whose `forget` would then reach the next real takeover. It becomes `claimants`, which says only whose versions to save again.

## What the simulation found in the new design

| Seed | Fault | Fix |
|---|---|---|
| 7, 38, 39 | A drill failed because production replaced its list between the listing and the read | The listing is repeated |
| 23 | After an accepted loss, a machine's lost key was gone, so a later `forget` did not last | Released keys are lasting facts |
| 119 | The backup's keys counted as its predecessor's, so a machine was given up with an earlier one of its name, and its server was stopped | They join their own cluster's list |
| 151 | The founder had lost its list, and nobody repeated the released keys | Any controller repeats them |
| 1234 | Just after the origin had been away, a retirement waited up to 5 s to be copied there, and a drill missed it | A new fact ends the pause |

At first the fleets seldom shared a version, and 24 seeds missed a planted union of all retirements. Both now begin with two shared versions, so the seeds below 1000 tell other stories today.

## Purges on a shared origin

Two live clusters could save one version, and a purge in either deleted the files of both. The same happened to an heir whose predecessor came back to life. The origin already said who had saved a version
(the claim and `.by-ID`), who had inherited it (`predecessors`) and who had purged it (the lists). So a purge now deletes only if nobody is left, and `controller/purging.py` needs no new record of consent.

| Option | Why not |
|---|---|
| A mark by which each cluster gives the version up | An heir would have to write one for every version that its predecessors had purged. The lists are inherited already |
| One look for other savers | A cluster that saves the version just after it loses its files. Hence `.purging`, a second look, and a refusal of the save |
| `.purged` itself as that announcement | If the second look finds a saver, the mark would make its next restore take the version for purged |
| Refusing the purge | A cluster could not free its own disks while a neighbour kept the version |
| Counting 0.6.0's `claimants` as heirs | A standby that had a drill would hold all of production's files for good. The audit notes a real heir's versions |

A cluster that is abandoned with no heir keeps its versions' files, since nothing shows that it is gone. That is what `purge --force` is for.

Three smaller faults were found with this one. A purge marked every old file of a neighbour as doomed before it read the holds, and the marks stayed. An heir's restore took over what a revived predecessor had retired since.
And facts were written up to 0.4 s after their acknowledgement, so that a disaster just then undid a retirement; `Recovery.secure` now waits for both copies. Refusing such commands while the origin is away was rejected, since `forget` must revoke a key at once.

## A backup's release

A restored deployment replaced losses with the backup's release until a replica of another was heard of. If today's replicas were all on silent machines, a release that had been rolled away, or a deployment that had been deleted, served again.
The lists now have a digest of each deployment's release, so such a deployment opens as stale and starts nothing until it is set. The release itself is not kept there, since its params may be secret and every machine reads the origin.
The count is not kept either: an autoscaler would rewrite the lists all day.

## Damage at the origin

A restore dropped damage that had been found since the backup, and the version showed as `saved` until its file had been read again. Flagging the files that the origin has marked was not enough:
a file that is lost has no copy to mark, and the origin may be away. So findings are lasting facts too, dated by the catalog's revision, and the catalog opens with them. The marks are still flagged, for what no list has.

## Three doubts

- **A key that the restoring controller does not know arrives after the catalog opens.** It was real: `forget` succeeded, and the late key then enrolled the machine again. An enrolment now notes the generation in which it was forgotten,
  and a lost key that turns up in that generation is revoked. Until the origin's lists have been read, such a name takes no unknown key.
- **A leader at etcd's quota takes no census.** It was real: the leader compacted past its last census, so a copy could lack a key unnoticed until the next. It now compacts only up to that census. If history alone fills the quota, that must go
  at the next turn, and the census follows as soon as etcd takes a write. A copy that is made between the two is checked by its checksums alone.
- **A catalog once stayed closed for 90 s in a test that sets the clocks back.** It did so again in 5 runs of 16 on a loaded host, each time before any clock was changed, and the fault is the test's. Under libfaketime, Python's `time.sleep` fails with `EINVAL`.
  `subprocess.run` sleeps only if `etcd --version` is slow to exit, and the controller then ended with "cannot run etcd". A new catalog waits for every controller. Nothing was changed.
