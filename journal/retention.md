# Retaining the latest tags

## The problem

A release every five minutes fills the origin. And a retired release that is not purged is read at the origin before its last copy goes, which doubled a roll in an early trial (5.2 s to 10.2 s for 600 MB).
A rule that deletes by itself must not act on an old view, since a purge is final.

## Where the rule lives

| Option | Why not |
|---|---|
| A command that purges once | Every training loop would need its own timer, and its own retries after a cut |
| A rule in each site | The strictest would win. Raising `--last` in one site would look successful while another went on purging |
| **One rule for all sites, of which the latest counts** | Chosen. Each retirement carries its rule, and a site that knows a later one refuses its consent |

The rule is among the facts that outlast a restore, or an old backup would bring back a rule that had been withdrawn.

The first look at all sites is only advice. Each site checks deployments, starts and last uses again in the commit of its consent.
A purged version is marked `uncleared` until its files have gone, since no caller is there to repeat the purge after a crash.
A restore can lose that mark, which left two releases at the origin in 1 of 40 simulated runs. So the origin's own marks are compared after a restore or a change of rule, and hourly.

On four sites 50 ms apart, on a busy host, a first rule purged 197 tags in 20 s. The next release displaced one in 2.8 s. The machine that held one of 3 MB deleted it without reading it.

## Which tags are the last

We first ordered them by the time of their claims. The seeded simulation then retired one of the two newest releases in 1 of 4 seeds, and left an old one in another, because the sites' clocks differed by under a second.
A counter would put a release last in line if its site had missed the ones before. So a claim's time is now the clock's, but later than every tag of that name that the site has heard of.
Clocks decide only between two sites that could not hear each other.

Tags of earlier releases have only the time of their commit. We first sorted all of those before the rest, which made old the newest tag that a controller of 0.6.0 had saved during an upgrade.
A restore also saves them again in the order of their hashes, and a claim of 0.5.0 leaves no trace of that in the catalog. So a tag's age is now an interval, and one that was committed well after the origin got its claim may be of any age.

## What a rule cannot know

Independent tests on real clusters lost files in two ways. A restore dropped a deployment with no replicas, and the rule, which had outlasted it, purged that deployment's version. And a cluster that joined brought its rule, which purged the fleet's tags of that name.

| Option | Why not |
|---|---|
| Put each deployment's versions and attachments among the lasting facts | They are lost too while the origin is away, and it does nothing for joins |
| Suspend the rule | The stream would fill the origin while nobody looked |
| **Spare what was saved before the event, until the rule is set again** | Chosen. It costs the few tags that were left at the time |

Clocks compare the event with the rule. In 2 of 30 seeds a rule that was set a second after a restore counted as earlier, so the simulation's operator now sets it again when told to.

Three races were closed too. A version that was retired already needed no site's consent under the rule, so `--off` elsewhere did not save it. `warm --keep` was accepted between a consent and its ruling.
And a rule that was raised between a retirement and its purge left those files at the origin, so a ruling now says that a rule made it.

## Last uses

| Option | Why not |
|---|---|
| A field of the version | Each use would write the whole manifest again |
| The history of starts | It lasts a day, and `--used-within 7d` is the likely setting |
| In the leader's memory, saved now and then | A change of leader could lose the only use in a week |
| **A small record, written in the commit that ends a start, at most every 5 s** | Chosen. A placement pays nothing, and the rule adds the 5 s |
