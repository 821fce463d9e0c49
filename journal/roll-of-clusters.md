# The roll of clusters

**Problem.** A purge asked the origin who else has a version, and took a missing note for a no. A promoted, refilled or rolled-back
origin has no such notes, so three tests lost a separate cluster's version. A store cannot show what it has lost.

| Option | Why not |
|---|---|
| Ask the other clusters | Separate clusters share only the stores, and one that is merely down would stop every purge. It was [added later](asking-the-neighbours.md), with a bound on that |
| Copy the notes to the mirrors, and read all stores | It misses a cluster with no mirror, a mirror that is away, and the last saves before a promotion |
| Begin a new era in the store when one finds one's own records gone | It misses a rollback that takes only a neighbour's records, and each of 100 sites may begin one |
| An inventory of each cluster's files | Each save would rewrite megabytes, and an old inventory looks like a new one |
| **A seal for each cluster, with a serial that only grows** | Chosen |

The serial is the catalog's generation and its number of versions, so it needs no clock and no memory. The leader seals the origin and then
each mirror, within 5 s of a save. Every controller keeps the serials that it sees among its lasting facts. A cluster is *unheard* if the origin
lacks the latest seal that anybody has seen, or has only the seal of a mirror. Whoever notices leaves a marker, which also tells a cluster that
uses this store as a mirror to write its holds there.

An unheard cluster keeps only versions that were claimed up to an hour after that marker. Otherwise the id of a cluster that was reinstalled
years ago would stop `retain` for good after one promotion. Letting `--force` strike a cluster off was rejected, since the next
unforced purge would then take its versions.

Release 0.9.0 leaves no seal. Such a cluster is believed while the origin has its list and has lost nothing of the purger's. After a loss it is
unheard until it is upgraded, since it writes its list again at once but its notes only over hours.

**Costs.** None of these was timed.

- A save costs a listing and, at most every 5 s, a new seal in each store, and two notes in each mirror.
- The first seal, and each after a loss, checks every version's records, at about four requests each.
- A purge lists the clusters of each store twice.
- Beside a separate cluster that is no site, a purge lists all holds, as it does [while the index is incomplete](indexes-at-the-origin.md).

**What is left.** A purge by release 0.9.0 knows nothing of seals.
