# A deployment's identity, and what a restore may believe

## The problem

Independent tests of 0.7.0 found about twenty ways to get the wrong release, adapter or drain. Nearly all had one of three causes. A deployment was known only by its name. After a restore, its record was the backup's or was made up from its servers. Any write then confirmed that record.

## Identity

**A random id** would tell namesakes apart, but not say which is the later. **A time** would, until a clock is set. The id is therefore a stamp: the generation, revision and turn of the decision that made it. Generations already rise across restores and takeovers.
One comparison then does for three things. A tombstone covers every earlier id of its name, an attachment is void if it is older than its deployment, and the newer of two wishes wins. The lasting facts had such positions already, so they become tombstones with no new field.

Starts could be indexed by id, but some twenty readers look them up by name. A deletion marks its replicas as disowned instead, which takes them out of that index.

Deleting all attachments in the deletion's own commit was rejected, since 200,000 deletions exceed the 6 MiB of a commit.

A different id does not by itself stop a server. An operator who follows the runbook before the machines have reported makes a new deployment, and means the lost one. Only a tombstone, or a successor from before the restore, shows a deletion.

## Where today's settings come from

| Option | Verdict |
|---|---|
| Infer them from the servers | It cannot tell a canary from a roll, or a replica's adapter from its deployment's. It remains for machines that have no wish, and then only holds back |
| Put them in the lasting facts | Machines can read the origin, and params may be secret. Every count would be an upload |
| A file beside the agent's credentials | This was the first plan. The runbook for a takeover deletes that folder and restarts the agent |
| The keeper's notes | Chosen. They last exactly as long as the server, and a keeper of 0.7.0 carries notes that it does not know |

Orders carry each wish. An agent reports one only if it is from an earlier generation and the orders do not show that it was heard, so ordinary reports have none.
A backup's record is never sent as a wish, since a replica that was started on its word would then vouch for it.

At first, an attachment that was copied from one machine was at once ordered on all other replicas, which then unloaded it and loaded it again. A replica now gets nothing until its own report has been looked at.

## Writes that come before the machines

Refusing them would make the runbook's `scale` fail for up to 15 s whenever one machine is down. So they are accepted, and the record lists the fields that they named. When a newer wish arrives, those fields are applied on top of it, as if nothing had been lost.
`rollback` and `promote` name no value, and are refused until the release is known.

A copied wish may still not be the last, so the deployment stops nothing until somebody writes. A version confirms it. A count does so only if a machine vouches for the release, or if its replicas were found and every machine has reported.
The first rule lacked "its replicas were found". A count then confirmed a deleted deployment while the origin, which knew of the deletion, was away.

## Costs

- Each change of a wish, such as a count, sends orders to all machines of that deployment, and each answers with a report. This was not measured.
- Orders carry at most 256 deployments' wishes and 8,000 attachments. Beyond those, on an agent of 0.7.0, and for a `pin` whose agent has restarted while the catalog was away, a restore has only the servers to go by.
- A deployment with no live server has no wish anywhere. It replaces losses from the backup unless the lasting facts say that it has changed, and is not preempted until its version is set.
- A deployment that 0.7.0 made has no id. Its servers are known as a deleted deployment's only if the deletion came after the last restore.
