# What no restore can know

Three known issues of 0.8.0 were called inherent by a model that reviewed them. Each was attempted again. In each there are two histories that look the same to the node that must decide, and that need opposite answers.

## A name takes other bytes once every record is set back

In one history `m:1` was saved, and then the origin and all controllers' folders were put back to before that, with no holder in reach. In the other it was never saved. Every node has the same state in both, and the second must accept a first publish.

| Attempt | Outcome |
|---|---|
| Another witness, such as a mirror or the hourly backups | It is one more record, and may be set back too. Backups also lie at the origin |
| Refuse new names after any restore, until an operator agrees | A rollback of whole folders is no restore, and nothing shows it. The operator does not know the lost names either |
| Put the hash in the name | It removes the problem, along with every name in use |
| **The caller states the digest** | Built. The caller is the one party that was not set back |

The API checks the digest before it sends the command, so the catalog needs no new field and a controller of 0.8.0 refuses the call. It is checked in the site that takes the call, for the main version only.
A digest that a deployment stored would be set back with the catalog. But a caller that sets a deployment again, or a Pod's manifest, could state one as a start does, so that gap is not inherent. It has not been built.

## A majority that `accept-loss` left out takes writes

In one history two of three controllers are cut off from the third and from the origin. In the other, an operator has also run `accept-loss` on the third. The two hear the same in both.
In the first they must take writes, by promises 4.3 and 11.6. So they take them in the second.

| Attempt | Outcome |
|---|---|
| A majority with an absent member needs a lease at the origin | It ends the issue. But one dead controller and an absent origin then close the catalog, and both are everyday faults, whereas this one needs an operator's false word |
| The operator's side waits until the others confirm | Dead controllers never do, and the command exists for them |
| Machines refuse the older generation | They do once they have heard the newer. Those behind the cut have not, and clients' writes need no machine |
| Merge the majority's writes afterwards | Both sides may have booked the same GPU or given a key other starts |

A [sole controller](bugs/sole_controller_opens_on_an_old_folder.md) differs, because its doubt arises only at its start, where one answer from the origin settles it. A majority would need that answer before each write.

## A backup of 0.7.0 loses an attachment

The backup has the deployment `d` with an adapter. In one history 0.7.0 then rolled `d`, and the adapter's only holder has ended. In the other 0.7.0 deleted `d` and made it anew with that release.
Release 0.7.0 gave deployments no ids and kept neither event outside the catalog, so the backup, the lists and the machines' reports are the same in both. The first wants the adapter loaded, and in the second it would go into a stranger's server.

| Attempt | Outcome |
|---|---|
| Keep it | This was [a bug](bugs/restore_in_an_upgrade_loads_a_namesakes_adapter.md): wrong weights were served |
| Keep it listed, and load it nowhere until an operator decides | A deleted deployment's attachment would be listed under its namesake, and the operator has the same work |
| Give old backups ids when they are read | An id that nothing else has recorded distinguishes nothing |
| **Drop it, and make such backups needless** | Chosen. The leader now takes [a backup](regular-backups.md) within minutes of the upgrade |

## A mirror that was away

This one came with mirrors. In one history the origin and the catalog are lost together while the mirror is well. In the other the mirror is away for a while first, and a version is retired in that time.
The mirror, the backup and the machines are the same in both. The first must start that version, and the second must not.

| Attempt | Outcome |
|---|---|
| Acknowledge no retirement, purge or revocation until every mirror has it | A full mirror could then not be purged, and an absent one would stop `retain`. The way out is `mirror remove`, which the absent mirror does not hear either. An older backup still names it, so the two histories return |
| The leader writes the time to the mirror every few seconds | Its last time is the mirror's going in one history and the catalog's in the other. It also fills a bucket that keeps versions |
| Ask the machines | They keep no retirements. They could be handed the time of the latest, which would tell the histories apart if one had heard it. But an acknowledgement cannot wait for a machine, so the refusal would have to stay |
| **Write to the mirrors that answer before the acknowledgement, read all of them in a recovery, and refuse the promotion with the time of the mirror's last list** | Built. Only the operator knows what was done after that time |

At first the refusal came only in a site that was restored and promoted. A further site that lost its catalog, and a restore on an origin that was given an empty folder, [now stop too](bugs/restore_trusts_an_origin_that_only_a_mirror_filled.md).

## The check of this argument

A model that wrote none of it agreed with the first three pairs of histories. It corrected one claim, that a deployment could not state a digest.

Another checked the fourth, and agreed that it holds for an acknowledgement that no surviving node has heard. It corrected the row on machines.
The two missing warnings were not inherent, and have been built since.
It did not agree that [old copies of all folders](bugs/old_folders_accept_revoked_tokens.md) must undo revocations for good. That is inherent only until the origin answers.
