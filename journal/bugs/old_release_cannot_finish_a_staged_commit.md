# Beside 0.3.0, nobody leads if the only upgraded controller dies inside a large commit

**Found by** a model that read the journal's admitted limits. It is not fixed.

**How it shows.** The fence stays locked until that controller is back or another is upgraded. Nothing is lost, and servers run on.

**Cause.** A decision of over 6 MiB takes several transactions, and only a later release can finish them.

**Why it stays.** A controller of 0.3.0 (2a279bf) takes the lead by one comparison, of the fence's bytes, and then trusts whatever records it finds. So between two transactions of one decision it either can lead or cannot.

| Option | Outcome |
|---|---|
| Leave the fence unlocked, or let the lock lapse with a lease | It leads on half a decision, such as a new start on a GPU whose old start has not ended. That is how it was before the lock |
| Store the parts where they change nothing, and switch with one small write | It reads records only under their own keys, and etcd has no call that moves a value |
| One transaction of any size | A record of 10 MiB makes the log of its etcd unreadable, which closes the catalog |
| Refuse such a decision until the upgrade is done | A request of that size is refused already. What remains has no caller, such as the death of a rack, and would be decided again for ever |
| Keep the only upgraded controller from leading | 0.3.0 then makes the same decision in one transaction, with the outcome two rows up |
| Cut the decision where each part is a state to go on from | Nothing in the scheduler marks or checks such points. [Catalog sizes](../catalog-sizes.md#large-commits) says why that lost |

Only the last could work, and it is a redesign of the scheduler that would put every upgrade at risk for a wait in a rare one.

**Tried.** It was run with two real controllers of 0.3.0 and an upgraded leader. With that leader killed and a staged commit left unfinished, no write succeeded for 30 s. One did 2.3 s after its restart. The commit had to be staged by a script. Neither four stops of 2,000 starts at once nor a deployment of 5,000 replicas, all with 2 kB of labels, was seen to stage one. The options above were judged by reading. A controller of 0.5.0 can finish such a commit, so an upgrade from that release is not affected.

**Test.** An expected failure in `tests/unit/controller/test_history.py`.

**Scripts.** None.
