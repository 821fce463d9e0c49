# Mirrors

## The problem
The origin had one copy of each version. One flipped bit lost any version that no machine held, and the scrub read only versions that a machine did hold,
one random file at a time at 1 MiB/s. While the origin was away no cold start ran.

## Where the knowledge of several stores lives
| Option | Why not, or what it costs |
|---|---|
| A `Bucket` that writes and reads both | Claims, votes, registers and lists would be written twice with no order between the two, and a listing could not show that a key is absent |
| Each caller loops over the stores | The origin is used in about 30 files |
| **`Stores`, whose three reading calls fall back** | Chosen. At first it was the origin itself, and moved at a promotion, which [went wrong](bugs/promoted_mirror_inherits_checks_itself.md). Fetches, gateways and the bases of deltas needed no change. A mirror is a plain `Origin`, so copies, holds, marks and the examiner work on it as they are |

Writes are in two places: `publish/tee.py` for a publisher, and `controller/leader/upkeep.py` for everything else. The publisher's writes are only a
shortcut. It leaves no hold in the mirror, and only a controller that has held and then looked calls a version mirrored. So a publisher that dies, lies
or is of release 0.8.0 adds no case.

## How the list reaches the sites
The first plan made a mirror one more of the facts that sites compare, as teams are. A site of 0.8.0 cannot decode an answer with an unknown fact, so
it would have stopped hearing of retirements, and refusing `mirror add` until all sites answer fails in a fleet where one is always away. Summaries
ignore unknown topics, so the list travels there, and a site that sends the topic thereby shows that it can look after versions.

What each store has is a record in each site's own catalog. As a shared fact it would have made every shelf differ for as long as a fill ran.

## Which store a fetch reads
Measuring each store's rate needs traffic to all of them, and an idle mirror always looks quicker than a busy origin. A race needs no measure: a range
that is 0.3 s late is asked of the next store from its beginning, which wins only if it is much quicker. Asking only for the rest of the range would be a
coin toss wherever the machine's own link is the limit. A race that is lost costs at most one range in 3 s. The way back is a duplicate read that nothing
waits for, since sending real reads to a silent origin would stall an ordered stripe every time.

## What an eviction may count on
"This store's own bytes have been hashed" could have been a flag in the catalog, sent in orders. But a repair or a mend replaces a copy under the flag.
It is a mark beside the copy instead, with the copy's id and the store's, and so arrives with the listing that a look makes anyway. The store's id is in
it because a provider's replication would copy the origin's marks too.

## Purges
A mirror is cleared only if the catalog says purged and the origin has the mark. The catalog alone is not enough, since a neighbouring cluster may still
use the files. The mark alone is not either, since a neighbour's forced purge leaves one. There is no sweep of abandoned uploads in a mirror, because a
sweep deletes for lack of a record. That costs room.

A copier can die between its last write and its look for the mark. The scrub therefore repeats the clearing of purged versions.

## Promotion
The sites already survive an origin that is set back: votes keep names, and lists, claims and the register are written again. So a promotion only
replaces the origin's object, and has each site write its claims before it saves. [A vote](voted-promotions.md) decides it. What is left is who learns
of it in time:

| Who might not know | How it learns |
|---|---|
| A site that saves | Every ballot on a name carries the promotion, and a majority has recorded that. A separate question would have doubled a publish's messages |
| A site that purges while cut off | It looks for the mark in the mirror first. If it cannot reach that, it cannot harm it either |
| A restore onto empty disks, with the old origin back | The old origin's lists name the mirror, and the mirror has the mark |
| A save or a purge that is under way | It is tied to the address at which it began, and its next write fails. Cancelling it would have let deletions through that it had decided at the old store |

Restarting the controllers at a promotion would have ended all work in progress at once, but closes the catalog just when the fleet is in trouble.

## What went wrong
- Every site at first ran a whole recovery after a promotion. In a site that had just joined, that saved a version which an import had only begun to
  check, and so started it although it was retired. Only a catalog that has been restored now does so, after hearing the other sites.
- The mirror at first got no register of names, since the sites can write one again. But that needs all of them, so the simulation found that nothing
  new could be published after a promotion while one site was away.
- The last look for a purge was first in a `finally`, which the simulation's killed controllers showed to await while being closed.
- The look for a few files first listed only their records. A mirror that had lost large objects and kept those still counted as whole after two minutes
  under load, so the look now asks for a byte of the object too.
- A test expected a start to meet rot at the origin just after an outage. The machine was still reading the mirror, and its trial reads of the origin are
  not checked, so only the scrub would have found it.

## Checks of the simulation
Its judge noticed each of four breakages: no scrub, a purge that deletes nothing in the mirror, one that ignores holds, and a mirror that admits every
version. The first two show only after 400 simulated seconds, which took over two minutes each, so the suite keeps the other two.

## Not done
Mending from a holder runs only in a fleet with a mirror. Copies pass through one controller, one version at a time, and their rate was not measured.
