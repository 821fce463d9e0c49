# Proof before a purge

## The problem

Independent tests made 0.7.0 delete needed versions in fourteen ways. A rule purged unless it found a use or a mark of doubt, and clocks and sites' names decided which marks applied.
So each missing mark, wrong clock or new name was a loss. This replaces what [the earlier decision](retention.md) says of clocks.

## Which tags a rule may take

| Option | Why not |
|---|---|
| Write the mark in more places | It mends the known paths, and the next one that forgets it loses data again |
| Suspend the rule after any event | The stream would fill the origin while nobody looked |
| Put every site's generation in each claim | Claims grow with the fleet, and a tag that is saved while any site is away is spared for good |
| **The rule lists what it knows of** | Chosen |

A rule carries each site's generation and tenure, and the tenures that have ended. Each look compares those with the present ones, and so does each site's commit of its consent. Nothing has to be written at the event.
Whoever first sees a difference adds it to the rule, with the place of the newest tag that any trusted site has. Tags up to that place stay until the rule is set again. Only places of tags are compared, never a time with a tag.

Noticing late only spares more. A save of a name that has a rule therefore looks first, or a tag that was saved within 2 s of the event would stay too. That costs such a save one round trip.

We first let a join spare only the tags that the joiner had. But its tags also count among the last, so an unrelated one would have displaced the fleet's newest. A join now spares all, unless the site has no tag of the name.

## The order of settings

| Option | Why not |
|---|---|
| A counter, with the safer winning a tie | Two settings on one side of a cut beat one `--off` on the other |
| A majority for each setting | `--off` would be refused in a site that is cut off |
| **A version vector, with the safer of two that were set apart** | Chosen |

The merge is not associative, since a setting that has been folded into another cannot be taken out again. It always gives an upper bound, so sites still agree, and they can only err towards keeping.
The origin's lists stand in for sites that are away, so two settings are apart only if the origin could not tell either.

## Pods

| Option | Why not |
|---|---|
| Count refused starts as uses | A Pod behind Kueue's gate, or with no gate of ours, asks for no start |
| A list with a heartbeat | It writes all day, and trusts a dead gate controller until the beat is overdue |
| Follow Deployments and StatefulSets | It needs more rights, and misses every other kind of workload |
| **A list that is written on change, and a question before each retirement** | Chosen. It adds up to a second to a rule's turn |

## Other clusters

A missing note proves something only of a cluster that has said that it has written all of its own. Counting every other cluster as a user of everything would let one dead cluster stop all deletion.
So it counts only where 0.6.0 may have saved the version unnoted: the claim is that old, or the version has a second hold.

## What is left

- `--used-within` is a duration on each site's own clock, which is the median of its controllers'.
- Tags that two clusters saved before they joined are ordered by their clocks. They go only once an operator sets the rule again, and `--dry-run` shows which.
- Between a site of 0.7.0 and any other, clocks still order settings. No rule takes anything until all trusted sites are upgraded.
- While a machine is unheard after a restore, `retire` can still take the version of a deployment that the backup lacks altogether. `purge` cannot.
