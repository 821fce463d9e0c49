# A year of replacements

## The problem
A model that enrolled and forgot 36,500 machines, which is a year of a site of 2,000, found that a retirement took 4.4 s instead of 0.2 s, and that a new
agent was sent 5.5 MB. Its made-up credentials were twice as long as real ones, for which that comes to 3.2 MB. They are packed too, so
that script now shows 1.26 MB, of which they alone take 1.17. Each change made every controller download, merge and upload its whole list of lasting facts. Forgotten enrolments stayed for ever.

## Shorter certificates, or shorter lists
The plan was to let certificates and tokens for the origin last a month, so that agents need only recent revocations.

| Option | Sent to a new agent | Cost |
|---|---|---|
| As it was | 3.2 MB, worked out | |
| Certificates of a month (worked out, not built) | 0.35 MB for 40 days | A clock that is wrong by a month, or a catalog that is away as long, stops all transfers. Each revocation must know whether its machine ever had a long certificate, and the origin needs a second kind of token. For a year after the upgrade little is gained |
| Eight bytes of each credential, with no names (not built) | 0.3 MB | A restored catalog needs the names, and a short prefix can be made to collide |
| **The signed list alone, packed** | 955 kB with random names | Chosen. No expiry changes, so no clock or outage is worse than before |

The list was sent as text, and again with the names in its proof. Now the agent reads the credentials out of the proof, which has 16 bytes for each and the
compressed names. Short certificates would not have ended the need to remember a credential either: a machine that was away renews by its key alone, so
only the revocation keeps an old backup from admitting it. They remain the next step for sites of 10,000, whose list has 5 MB.

An agent also kept a proof, and a file, for each change until it restarted. After 400 to 800 it now asks for the whole list.

## The lists
One object for each change would have multiplied what restores and other sites read, and appending to a file needs care with torn writes. Instead a list has
one supplement, with all that was added since the list was last written whole. It is replaced with each change, and once it passes 128 kB or an eighth of
the list, the list is written anew. So a folder has at most four objects, which 0.8.0 merges as it does any, and a list of under 16 kB is always written whole.
The supplement is worked out by comparing the two lists, so a new kind of fact needs no code for it. A controller also repeats only the new retirements and
revocations to the catalog, unless the generation has changed or a record has turned up that contradicts the facts.

The catalog drops a forgotten enrolment after 402 days, and its credential moves to `lapsed`. That happens only as other machines are forgotten, two for each,
so a wrong clock takes few. Controllers refuse a lapsed credential even if its certificate is still good.

Each controller listed all of the origin's revocations every minute, and the leader did so for each mirror every few seconds. A controller now compares the whole list daily, and
then writes a mark that is named for it. An origin that was put back lacks that mark or one of the revocations since, so it looks only for those. A look for
the latest by its time was [not enough](bugs/put_back_origin_keeps_a_revoked_token.md).

With 36,500 forgotten machines a retirement now takes 15 ms, beside 22 ms in the same cluster when it was new. With 115,000 purged versions too it took
91 ms, which the next section explains. A run that showed 1.6 idle cores was a false alarm: the controllers were still
looking up the files of the purges that had been loaded at once.

## Purged names
A profile after a year showed three scans. The figures are medians of seven calls, from one run each on four cores of a loaded host. The changes were timed only together,
but each belongs to another call.

| Call | Scan | Now | Before, new and old | After, new and old |
|---|---|---|---|---|
| `publish` | All tags of the name, for the latest | The image keeps that place once it has been asked | 59, 313 ms | 61, 67 ms |
| `retire` | Three comparisons of whole lists | A list that has grown remembers its base, so only the additions are compared | 29, 131 ms | 33, 52 ms |
| `purge` | `OtherVersions` listed, hashed and noted all purged names | It keeps those since its last listing, and hashes only versions that may have a hold | 94, 500 ms | 99, 119 ms |

A retirement still copies the set, and every 16,384 names it gets a new base, after which comparisons are slow until the list is next written whole. A persistent set would end both,
but every encoder of the list would have to know it. Asking for a name's latest tag still sorts all its tags.

## What else grew
`tests/support/simulation/ageing.py` replaces a machine, rolls out a release and attaches an adapter in each round, and counts every collection that it can
reach from a controller or an agent. These grew with no cap, and are now dropped:

- Five indexes of the catalog's image had an entry for each machine or version that was ever looked up, and two more for each deployment.
- The planner kept each purged version and its last starts. A follower also kept every machine and version that it would have looked at as leader.
- Custody kept an empty entry for each version that a machine had wished to give up, and the API's totals one for each machine until they were read.

The clocks are moved without a jump, since that gives the scheduler a fresh start and would hide every leak in it.
