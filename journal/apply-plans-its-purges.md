# `apply` plans its purges

**Problem.** `apply` makes several writes while retention rules keep running. A rule took a version that both the old file and the new
one used, and a dry run hid the purges that followed from a deletion.

**What a file will purge.** A rule's view already lists the older tags that it spares. The client takes those that a changed entry
may hold, less those that some entry surely holds afterwards. A dry run of the whole file in the leader would be exact about starts,
Pods and other sites, but those let go by themselves, so a reviewer must be told of the version either way. The client's list errs
towards naming too many: in the middle of a roll it does not know which release will be the way back.

**A version that moves.**

| Option | Why not |
|---|---|
| Attach before detaching | No order is safe when two deployments swap versions |
| Withdraw the rule meanwhile | It needs the role `admin`. Setting a rule again also lets go of the tags that a restore had made it spare, which no plan showed |
| Spare a version for some time after its last use | An interrupted `apply` outlasts any time |
| Keep one copy meanwhile (chosen) | It needs no new call. An interrupted `apply` leaves the version kept, which is visible and loses nothing |

A team's token may not keep a shared version. Letting it would need a record of who keeps what, or one team could end another's keeping.
So for those versions alone the writes are ordered, the gain before the loss, and a plan with a cycle is refused before its first write.
A deployment's own writes keep their order, since its new runtime may take no attachments.

**Whose rules.** The plan asks for the rules `in_force`: for a team also those on shared names, and in a guest the fleet's. The plain list
stays as it was, because a client of 0.9.0 would export those rules and try to prune them.

**Conditions.** Each write to a deployment carries the `etag` that the plan read. If only the count has changed since, as an autoscaler
changes it, the write is repeated with the new one. The other entries are written whole from the file, so they need no condition.
