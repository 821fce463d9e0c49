# Teams share each limit by one rule

**Problem.** One team could fill the queue, a machine's orders, the attachments and the history, and so stop the others or expire their keys. Quotas count only GPUs.

**Options.**

- A fixed share for each of up to 1,000 teams is too small for a team that is alone. This was not built.
- A team may take more only while it has less than is free. One team gets half, the next a quarter, and a modest one finds room. The limits on calls already work so. This was chosen.

**What failed.** Half of the queue was not enough. With 50,000 starts on four machines, other starts were accepted, but the leader was busy throughout, a third of it in sending whole orders, and a replacement was not running after 30 s. A team's queue is now also at most 2,000 for each machine. With 8,000 queued, the replacement served within the script's 10 s in three runs of three.

**The history.** Ended starts cannot be refused, so the rule there is that the team with the most gives way. Refusing that team's new starts instead would keep its keys too, but would stop it for up to a day, and would stop a whole cluster that has no teams. It gets 410 for an old key instead, which starts nothing twice.

**What remains.** Each further flooding team halves what is left, so about 17 can fill the queue together.
