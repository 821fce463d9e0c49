# A version goes only on each site's own word

## The problem

Release 0.9.0 went on without an absent site if the stores had no [usage marker](absent-sites.md) of it. Independent tests, by models, lost a version that way by five routes: a rollback of seconds, a guest, a loan whose lender was replaced, a site that had left, and a Pod that waited for a node. Six more faults came from the markers' upkeep. No store can show that a marker was never written, so no repair could close the first.

The markers were built because all of 100 sites are never reachable at once. That gain had to stay.

## The protocol

The site that is asked commits a **proposal**, and puts it to each site that it reaches. A site commits its **consent**, or refuses. The commit that has the last consent makes the ruling.

| Step | Why it is safe |
|---|---|
| A consent is among the lasting facts before the asker hears of it, and an ended one stays as a record | A restore neither forgets nor revives it, and nor does a late message |
| A refusal is recorded as an ended consent, by the site that refuses and in the asker's lasting facts | No old disk of either revives the proposal, since every way of carrying it needs that site's consent to that number |
| Only the asker, or a site that goes on for it, ends a consent. It tells the outcome once, and a site that still has a consent asks every 2 s | No clock is involved. The asker's catalog alone decides between the ruling and a refusal |
| A restore drops all proposals. A site resumes a call's from its consent, if it was the asker or the asker has been removed | It keeps the number and asks everybody anew, so a refusal still counts. Several sites may do so at once. A guest never does |
| A consent counts once the asker knows every site that its giver knows. A later newcomer inherits its inviter's consents | An absent site may let another in |
| A consent names a site's tenure | A new holder of a name inherits no word |
| A rule's consent covers the purge, and is asked for only after a look that had that site's tags | The site needs the tag for nothing, and takes it up no more. An operator's purge is asked for by itself, since servers may outlast a retirement |
| Sites that are present are asked once more before the decision, and the absent sites' lists are read for a change of the rule, a retirement or damage | A consent may be days old |
| After a removal, a rule's consent ends only once the site's list at the origin says so, and no purge has been announced. The purger announces, and then reads the lists | The asker may not know of the removal. One of the two sees the other |
| A call opens its proposal under a key that is derived from its own | A repeat of a refused call opens nothing |

## Options

| Option | Outcome |
|---|---|
| Ask all sites at once, as 0.8.0 did | Safe, but `retain` never purges among 100 sites |
| Spread proposals and consents by gossip | Nobody would depend on the asker, but each consent would be a commit in every site: 10,000 for one tag among 100 sites. And a refusal could race the last consent in two places |
| Two rounds for a rule too | Each site would have to be heard twice, so a site that had consented would still hold up the purge. It would have spared the step for removals |
| A rule's consents are final, as an operator's are | When a site dies, the rule asks for the old tag that it was serving, and nobody could take over its deployment. So a site that wants such a tag asks for its consent back, and the rule remembers what absent sites last needed |
| **A standing proposal, collected by its asker** | Chosen |

A rule also used to need all sites at once after a join, a removal or a restore. It now collects their accounts over several looks.

## Beside 0.9.0

An upgraded site opens a round that never becomes whole, reads the rulings beside its bars, and then deletes its markers. Until one store has taken that, it uses only what it had marked. It also answers that it cannot tell who has borrowed its markers, so no site of 0.9.0 passes over any site from then on. That makes its loans free.

A site of 0.9.0 gives only consents that lapse. Those count in the turn in which they are given, and its consent to a rule's purge is asked for again after the ruling.

## Answering a call that must wait

A refusal must never take effect later, so such a call gets 503. At first it had the cause `site_unreachable`, which clients retry. On real processes `retire` then answered only after 9.9 s, and `purge`, which may take minutes, not at all. No simulation has a client. The cause is now `outcome_unknown`, at which clients of both releases stop.

## What it costs

- A retirement or a purge waits for an absent site even if that never had the version.
- A retirement that waits blocks starts in every site that has consented, until the asker hears a refusal. If the asker is away meanwhile, they wait for it, or for its removal.
- A consent costs its site a write of its list to the origin. So no retirement ends while the origin is down, although it acts at once.
- After the asker's removal, each site that has consented asks all the others. Choosing one heir would have needed a vote.
- A refusal, and a consent to a purge, each cost a commit. A call that is refused or must stand waits up to 2 s for the origin.
- While a site's controllers are of two releases, it refuses unforced retirements and purges, and applies no rule unless one of 0.9.0 leads.

It saves a write to the origin in front of each first start, and each site's write, listings and commit for every store every 15 s.

## The judge

`tests/support/simulation/absences.py` keeps its own list of acknowledged deployments, Pods, retirements and refusals, with a guest, amid cuts, islands, power cuts, restores and rollbacks of the origin. `absence_stories.py` plays single orders to it, and `many_sites.py` a rule among 100 sites of which five are always away.

On the code of 0.9.0 the stories show each of the five losses.

Of 12 real sites that were 80 ms apart, two were cut off, and a rule was set over 20 tags. Two others were cut off before those came back. The 16 tags that nobody needed went 13 s after that. A backlog of 298 tags, in a site that was 200 ms from the stores, went 10 s after the absent site had returned.
