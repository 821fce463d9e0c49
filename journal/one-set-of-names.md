# One set of names across sites

## The problem

Clusters could share an origin, whose write-once claim already gave each name one content. But each ignored the others' claims, rewrote any claim that differed from its own record, and retired for itself.
The lab's player had to save every version again in every site. Sites need one answer to "what is this name, and may it start", with no consensus between them and with any of them cut off.

## Importing

| Option | Why not |
|---|---|
| Copy every version to every site when it is saved | 70,000 manifests in each of 100 catalogs, most never used there |
| Import, with the saver's note and both purge marks in front of the commit | Four round trips in a row, which is 1.4 s at 340 ms, in front of every first burst |
| **Read the claim, and leave the note behind the import** | Chosen for claims of a site that can be reached, since that cannot purge without a ruling. Other claims take the long way |

The import hangs on the submitter, so each command that names a version gets it, from the API or from a Pod. Asking the other sites after the origin has said no costs a publish two more round trips.
It is what keeps a name safe when the origin has lost its claim.

A list asks each site for the names that it saved itself, and then for only those views that make the page. The origin's keys are hashes, so a list from there would read every claim.

## Retiring and purging

A purge needs no lock. A site consents once it has committed the retirement and nothing uses the version, and that state is stable. Only a retirement can race, with a new deployment.

| Option | Why not |
|---|---|
| Check everywhere, then retire everywhere | A deployment that comes between leaves the version retired in some sites after a refusal |
| Two phases, with starts held until the outcome is known | A site that is cut off after it consents could not start what it holds |
| The same, with the outcome as a write-once object at the origin | Still blocks a site that is cut off from the origin too, and a retirement could no longer be made with the origin away |
| **A consent that holds off only deployments, and lapses** | Chosen. A ruling that comes late waits until no deployment needs the version, so the time limit bears on no promise |

Rulings only grow, so they spread by comparing 64 checksums with one site every 3 s, and with each new link. A list of unheard sites at the proposer would have been lost with it, and would not cover restores or joins.

The simulation found that a controller which had just restarted, and not yet loaded its catalog, took itself for a lone cluster's. It retired without asking, and called saved versions unknown. It now catches up first.
Two more faults lay in what a cluster had done before it had neighbours. A version that it had purged arrived as merely retired when it came from that site and not from the origin.
And a site that had just joined and reached only the origin started a retired version; reasoning showed that one first, and the simulation now plants it.

We once took one of its checks for wrong, and loosened it. It wanted all sites to agree on a version even after a removed site had purged that by force. The check was right: that purge deleted files which the fleet served.
An unforced one did too, if no other site had used the version yet. Now a site reads the others' lists at the origin before it deletes, so it also learns of a removal that it has not been told of.
Forbidding a removed site every deletion would have been simpler, but it could then never free what it saves later, or what the fleet had spared for it.

## A lost claim

At first, a name whose claim the origin had lost was free as soon as the sites that had the version were cut off.

| Option | Why not |
|---|---|
| No save while any trusted site is away | Among 100 sites, one always is |
| Take a hold as the sign that the name was claimed | Holds are written before the claim, so an interrupted publish could not be repeated during a cut |
| Go by the absent site's last summary | It has only what is on disks, and one false hit in 240 |
| **The saver leaves a note beside its own claim, as importers do** | Chosen, at one more write for each save. A note with no claim needs every trusted site's word |

An origin that lost the notes too, during a cut of every site that had the version, still freed the name. All the evidence lay in two places, so we added a third.

| Option | Why not |
|---|---|
| A save needs a majority of the trusted sites | It closes every case, but one of two sites could never save alone |
| Put taken names among the facts that outlast a restore | Each of 300 controllers would upload 70,000 names after every save |
| **Each trusted site commits a `Taken` record of about 70 bytes** | Chosen. The saver tells those that it reaches, beside its own commit, and the rulings' checksums cover the rest |

The record has a hash of the files and terms. So the name is safe even when every site that had the version is gone for good, and the same files can be published again.

One case was left. Site A saves while it reaches the origin but not B, and the origin then loses the claim and its notes before B hears from any site that knows.
We wrote that only a quorum could close it. That was wrong, since it assumed that an absent object must mean a free name.

| Option | Why not |
|---|---|
| A majority, with the senior site breaking a tie | The other of two sites could not save while that one is down, and any trusted site may save |
| One site owns each name, by its hash | Each site that is away blocks its share of the names |
| More copies of the claim in other folders | A wiped bucket still looks like an empty one |
| A log of saves at the origin | The loss of its tail cannot be seen |
| **A register on 16 shelves, which exist from the fleet's first invitation** | Chosen. A name is free only if its shelf is there, whole, and lacks it, or if every trusted site answers |

So no loss or damage of objects frees a name, whichever sites are away or were restored. An entry is 24 bytes, so a shelf has 105 kB at 70,000 versions. A look for an unknown name costs one or two more requests.
A save costs five more, of which three run beside requests that it already made. The price is that a fleet whose origin has lost a shelf saves nothing on it while a trusted site is away, until that is back or removed.
Two writers can each leave an object without the other's entry, and the loss of one would then free a name. So each goes on until every object has its entry.

What is left is an origin that is *set back*, as from a backup, while B hears from no site that knows. That cannot be closed. Take one history in which A saves nothing and is away, and one in which A saves and
the origin is then returned to the moment before. B reads the same bytes and hears the same silence in both, so it acts alike. It must accept the save in the first, unless a save needs other sites. A reads the
same as if B were merely down, so it must accept too. Holding back starts instead of saves fails in the same way, since a site that is cut off must start what it holds.

So that case is contained. The `Taken` records merge to two hashes once any link joins the sides. Every trusted site then refuses to start the name, and names it in `status`.
Choosing a winner would give one publisher's users the other's bytes, and retiring it unasked cannot be undone. Running servers stay. A guest hears no facts, so it goes on until the name is retired.

## A majority of the sites

That proof assumed that a save needs no other site. An independent test then got two contents with no cut at all, from sites that were down in turn. The promise has no exception, so we dropped the assumption.

The origin's claim still picks one of several rivals. The saver then has a majority record a tentative `Taken`, and only after that enters the register and commits. A site with two different votes supports neither, so at most
one content ever has a majority. A settled record replaces any vote, so a save that failed cannot block the starts of one that succeeded. An importer that finds a claim in the register asks nobody, and otherwise finishes the vote.

| Option for joins, removals and restores | Why not |
|---|---|
| Count a majority of whatever sites there are now | Of three sites, two save a name. The third removes one of them or invites two more, and has a majority that lacks it |
| Make each change of members need a majority | An operator could not remove sites that are gone for good |
| After each change, hear every site before saving | Among 100 sites one is always away |
| **After each change, hear a majority of each earlier set of members** | Chosen. A site records each set that it has told others of, so that later ones find it |

An answer from every present site is always enough. That is how saving goes on after most sites were removed, and while any site runs 0.7.0. A restored site counts only in that way until it has caught up.

The senior site breaks a tie. Without that, neither of two sites could save alone. The price is that its saves during a cut are in only one catalog, like a lone cluster's. So the register stays, although a majority makes it needless otherwise.

What is left needs the origin to be set back, and also every site that recorded the name to be removed or restored. Clusters that saved a name before they joined each other are contained as above.

## Last copies

In a site of two machines nearly every victim is a last copy. `hundred-sites --sites 12 --machines 24` has a floor of 16 s. Each row is one run, on four cores of a busy host.

| Design | Copies from the origin | Of which proofs | p99 |
|---|---|---|---|
| Every site for itself, before sites fed each other | 29 | About 17 | 14.9 floors |
| Sites feed each other, and take turns at reading the origin | 7.2 | 5.7 | 67.5 s |
| Custodians of senior sites count too | 2.0 | 0.7 | 32.0 s |
| The same with empty disks, so no proofs at all | 1.7 | 0 | 28.1 s |

We had expected turns alone to be enough. They were not, for two reasons. One read of each of 20 victims is still over two copies, through an origin that gives two copies in a floor.
And all waiters lost patience together with a read that one capped connection made slow, so popular victims were read about six times. Now only one waiter at a time may give up waiting.

Turns also do nothing while the origin is away. So custody's rule was extended across sites, which departs from "custody is each site's own". Two sites that each trusted the other's custodians could both evict,
so reliance only points up an order of seniority. The most senior holder of each version still reads the origin, which is the 0.7 that is left.

A purged copy was at first compared only with its own site's versions. So giving up a damaged version deleted the last copy of a file that a version in another site shared, which a lone cluster keeps.
The site now asks the others. At first it passed over those that were away, so a forced purge could still delete such a file.

| Option for a site that is away | Why not |
|---|---|
| Keep every purged last copy until it is back | Among 100 sites one is always away, and the disks would fill |
| Read all the origin's holds | Each site would read 70,000, and a lost hold would look like a free file |
| Put each file's hash in `Taken` | About 17 MB in every catalog, and it misses what was saved during the cut |
| **Read only the claims whose savers did not answer** | Chosen. `Taken` says whose each is, and shows when one is lost. Only then is everything kept |

The purge at the origin asks the same question, since it had trusted holds that the origin can lose too. What is left is a version that was never heard of here, and whose claim is lost.

For guests, the simplest rule was that every copy may go at once. It was rejected because a guest's copy can be the last one of what the origin has lost.
