# An absent site blocks only what it has

Release 0.9.0 worked this way. [Standing consents](standing-consents.md) have replaced it.

## The problem

Every trusted site had to consent to a retirement or a purge. Among 100 sites one is always away, so `retain` purged nothing, and an operator's only way was `--force`, which protects nobody.

## The protocol

Each site has **rounds** in every store. A round begins with one object that lists what the site has. Each later import makes one object, and a site that wants to go on without it makes the same object as a **bar**. Both use a conditional write, so exactly one wins. `origin/imports.py` has the keys.

| Step | Why it is safe |
|---|---|
| A site uses a version only once its mark is in its catalog, and the commit is refused if another round has begun | The mark is then in the present round, or in the list of the next |
| The purger bars the version in every store, commits the ruling, writes it beside the bar, and then reads the rounds again | A site announces a new round before it reads the old one's bars. So it gets the ruling, or the purger sees that the round has ended and reports the site |
| A mark ends only as a round begins, and a round is deleted whole | No key is used twice, so a late delete hits nothing. The origin holds one round for each site |
| A bar with no ruling ends with its round, which is cut short for that | Like a consent, it blocks a site for at most half a minute if its maker dies |
| A site that cannot reach the origin marks in a mirror. With no store, a site that has the version **lends** its mark, and commits that | The purger needs every store. A lender that is present names its borrowers, and one that is away blocks by its own mark |
| A restored site voids every other site's round before its own first one, and a round names the stores and the removed sites | Those events lose loans or marks. A site with no valid round counts as having everything |
| Each site leaves a **pulse** in each store, and voids every round there if its last one is gone. The purger looks for all present sites' pulses | A store that is set back has lost marks and bars, and nothing in it shows that |
| A catalog that is restored from before its latest round starts nothing until it has read the bars | Its backup may show a mark that has ended since |
| The purger reads the names that sites have claimed at the origin, and a new site reads all rulings there | An absent site may admit a new one, and cannot tell it of what it has missed |
| A rule reads the absent sites' lists of lasting facts | They may have withdrawn the rule, or retired the newest tag, behind the cut |

Guests have no marks, and are asked as before. The base of a delta is marked for as long as a copy of it is held, and otherwise a fetch needs only the whole files. Pods, attachments, kept copies and starts that other sites ask for pass the same check as any start. A shared compile cache is not used without a mark. A copy that comes with no call is marked [as soon as it is listed](bugs/cut_site_cannot_start_a_held_version.md).

## Options

Round trips are to the origin, in front of a first start. They were counted in the simulation with 0.6 s each.

| Option | Round trips | Outcome |
|---|---|---|
| 0.8.0 | 1 | |
| Write the mark after the import | 2 (1.22 to 1.24 s) | Measured as a deliberate fault |
| Write the mark, then read the purger's | 2 | To hide the second, the fetch would run ahead, and every path to `placed` would need a new wait |
| **One conditional write, beside the read of the claim** | 1 (0.61 to 0.64 s) | Chosen. Nothing runs ahead of the mark. It adds one commit in the site |
| The notes that imports leave already | 1 | They are written behind the import and never deleted, so they neither decide a race nor end |
| Marks at a majority of the sites | | A site that reaches only the origin could start nothing new, and each import would cost 50 commits |
| Delete single marks and bars | | A late delete can hit the next mark, or a bar on which a purge has since relied |
| No use without a store | | A site could not start what its neighbour holds while the origin is away |

A first draft checked that an absent site had retired no newer tag in each consent. Of 64 purges at once, only the first would have seen that as news. It is now part of the rule's look.

## The judge

`tests/support/simulation/absences.py` keeps its own list of acknowledged deployments and retirements, amid cuts, islands, power cuts, restores and races. `absence_stories.py` plays single orders to the same judge. Each of these wrong protocols was tried, and caught:

| Left out | What the judge said |
|---|---|
| The bar, so that the purger only reads | A version in use is retired |
| Loans; the lender's wait before it ends its mark; voiding after a restore; the check before a use | A version in use is purged |
| Removed sites in a round's scope; the look for new sites | A version in use is retired |
| Reading the bars as a round ends; the wait after a restore; bars in mirrors; a new site's look at the rulings | A retired version is taken up |
| The absent site's list; its times of last use | A rule takes too much |

The judge first missed the loss of a round's rulings. A controller's first import reads every list at the origin anyway, so the simulation now has each controller catch up first.

Reading the result against its neighbours found two more faults. A drill could use nothing that its site had not marked, since it may write no mark. And beside a mirror that refused writes, each try at a round left an object at the origin.

## On real processes

Of 20 sites that were 80 ms apart, 5 were killed. One of those had started a tag, and another had read one. `retain --last 2` then purged 16 of the 18 older tags, and spared those two with the sites' names. It has not been run among 100.

## What it costs, and what is left

- A cold start of a version whose mark has ended takes one round trip that it did not. A mark therefore lasts a day.
- Each site's leader lists two small folders in each store every 15 s.
- The site that saved a version always counts as having it.
- After a restore or a removal, the sites that are away block everything until they are back.
- A store that is set back is noticed within [a bound](bugs/set_back_store_loses_marks.md). That costs each site a write, a listing and a delete in each store, and a commit, every 15 s.
