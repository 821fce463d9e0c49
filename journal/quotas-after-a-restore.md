# Quotas after a restore

**The problem.** A restored catalog lacks the starts that began after its backup. Until their machines report, a team's use is too low, and whatever waited for its quota gets in. An independent test showed that once with a gated Pod.
With one simulated machine cut off during the restore, a Pod, a plain start and a new deployment all got in.

**Options.**

- Wait a fixed time, as restored deployments do for 15 s. A machine that is cut off for longer still breaks the promise.
- Refuse all growth under a quota until every machine has reported. In a fleet of 2,000 some machine is nearly always silent, so every team would stand still for five minutes.
- Ask the gate controller which Pods are bound. That covers Pods only, and they share their quota with other starts.
- Count every GPU of each machine that has yet to report against every quota. This was chosen. One silent machine of 8 GPUs stops only the teams that are within 8 GPUs of their quota.

The mark is in each machine's record. The leader's own reports would not do, since a new leader cannot tell a machine that has been silent since the restore from one that fell silent later.
A report alone does not clear it either, because the adoption follows in a later commit.

**A machine that stays away.** One that was not alive in the backup has no known size, and may be gone for good, as in a pool that is often scaled in. It counts as wide as the widest other, but only until any machine would be dead.
Counting it until an operator speaks would let each machine that had left stop a team for good. So quotas give it up, and its record says that when it returns.
Had the catalog known its servers, they would have been lost at its death. Each is now adopted if it fits its team's quota, and is otherwise lost, with its drain period.

The rule cannot apply to every adoption, since a quota may have been lowered, and just after a restore the backup's ended starts still count. It cannot apply to Pods, which are Kubernetes' to stop.
