# A promotion is decided by a vote

## The problem
In 0.9.0 one controller looked at the origin and the mirror, and wrote an empty mark, which everybody who saw it followed. Independent tests, by a model,
showed that a failed promotion's late mark undid a later one, that a removed site took the fleet along, that one controller's bad link gave up a healthy
origin, and that a version which was saved after the count lay only in the old origin.

## The design
A site records a **bid**, and each trusted site that records it too has voted. A site votes for one mirror in an epoch, and while its vote stands it commits
no new version and votes on no name. A save needs a majority's votes on its name, so each save is either known to a voter or can no longer finish. The bidder
looks for the voters' names in the mirror, and wins with a commit in its own catalog, which succeeds only while the bid is still there. Voters ask the bidder
what became of it. Then a majority records the result, and only then is the mark written.

All of that runs once before with no votes. So the long look at every file stops no save, and the second look has only the names that are new since.

| Option | Why not, or what it costs |
|---|---|
| A mark that is written only if absent | Rivals write to different stores, so nothing orders them |
| Votes that are final, as those on names are | One failed attempt would stop saves, and bar every other mirror, for good |
| Votes that lapse after a time | The answer would depend on clocks. A paused bidder could win after its voters had saved again |
| Paxos over the sites | A later round must finish a value that a minority has accepted, so a failed promotion could still come alive. It blocks too, whenever a silent site may have saved |
| **Votes that stand until the bidder's catalog has decided** | Chosen. That catalog is replicated, so only the loss of the whole site holds anybody up |

A name for which the voters have only voted counts if they and the silent sites are a majority, since one of those may have acknowledged it. Counting all such
names would let each publish that once failed in a cut demand `--force`.

The commit of a new version states the epoch of the origin that has its claim. A check after the commit would not do, since the publisher's retry would find
the version saved.

## Whose mark it is
The key names the cluster, the fleet, the site and the vote, and ends in the epoch, so that sites of 0.9.0 still follow it. A cluster follows its own marks, and
those of the fleet's members that it does not know to be removed. A lost cluster's count only while its heir recovers, or in a drill. Any other mark stops
deletions in that mirror. A mark of 0.9.0 names nobody, so it is followed as before, but wins no tie.

## Costs
- If the bidding site is cut off between the votes and the result, its voters save nothing and promote no other mirror until it is back or removed. If only
  the bidding controller dies, that lasts 30 s.
- An origin that hangs is waited for twice, 3 s each time.
- Most trusted sites must run 0.10.0 on all controllers. A site of 0.9.0 has no vote, cannot say that it reaches the origin, and is refused if it tries to promote.
- An origin that any one controller reaches cannot be given up. The operator stops it, or that controller.
- A site that loses its catalog forgets its vote. It then counts for an unforced promotion only once it has caught up, or if all sites answer.
