# One place to ask

An autoscaler should not hold 100 cluster files or choose among sites itself. So one site forwards calls, and splits a request among the others, with no consensus between them.

## Forwarding

| Option | Why not |
|---|---|
| Redirect, or proxy to the other site's API | A site behind NAT has no address, and the caller's token means nothing there |
| Call the handler with a made-up request | Streams, backups, admission and deadlines would each need a second path |
| **Play the call to the other leader's own HTTP server over a socket pair** | Chosen. Every route, also a later one, is forwarded with no code of its own |

With a round trip of 80 ms (`bench/asking.py calls`), `status` took 3 ms at home and 89 ms elsewhere, and a list of four sites 95 ms.
2,000 pins in another site took 2.08 s by `--site` and 2.14 s by `anywhere`. A warm start at home took 39 ms, and 37 ms with `anywhere`, which then asks nobody.

A cursor is a sort key, so it means the same at every site. Cursors for each site would have outgrown a URL, and would have lost the order.

## Never twice

A start at another site is a record of its own kind, so none of the scheduler's listeners can take it for one of theirs. Ids end in the asked site's name, because two sites can make the same id in one millisecond.

The first design never moved a share. But requests that race for the last GPUs were then refused although other sites had room. A committed refusal is a tombstone, so moving after it is safe.
A guest's refusal is not believed: when it was, the simulation's lying guest made a replica run twice.

After a restore, a site was to ask the others for each key. That would make every request of the next day depend on every site. Instead it takes back all splits once from each site, which also fences
shares of the lost generation that are still on their way. Without this the simulation gives one key two sets of starts.

The simulation found three faults. A removed site kept its starts elsewhere for ever. A split that was committed just after a removal did the same. A restore could leave a key answering 410 while some of its starts ran elsewhere.
Two further failing seeds were the simulation's own fault: it cleaned up before a restored site had adopted its servers. It now waits for that, and fails if a server stays without a record.

## Choosing the site

These are simulated, on one seed: 600 machines in 12 sites, 400 models, GPUs 90% busy.

| Rule | Mean wait, s | Bytes fetched |
|---|---|---|
| The site with the most free GPUs | 7.23 | 130 TB |
| The soonest site | 5.51 | 110 TB |
| **The same, plus the harm to later starts, as within a site** | **5.07** | **70 TB** |
| That, with up to half off for the site that sees most of the version's demand | 5.12 | 79 TB |
| Three times the harm, with a fifth off for demand | 5.22 | 65 TB |
| One cluster of the same machines | 3.38 | 55 TB |

The target was half of the first row, and it is missed. Only one undivided cluster reaches that here, since every wait includes the server's own read of its weights.
We guessed that gathering a version's demand in one site would let that site keep it in memory. It gained nothing, also with disks of 800 GB (14.08 s against 13.66, and the rival's 17.86).
Untried: planning what is kept in memory across sites.

## Estimates

The p90 error was 82% at first, and 11% after two changes that were measured only together. A start from disk put its read into the sample of the server's start-up. And a site offered its soonest machine,
where the planner would take a slower one that did less harm. Waits of over 10 s are still about 35% off at p90.

Live, starts elsewhere came about 60 ms later than estimated, because the news of `running` waited a round trip behind that of `queued`. Lesser news now lingers. Cold copies came five round trips late, which is now charged.

## Simulated sites

`world` first took up to 50 floors in a site. Its disks held 1.5 models, so every victim was a last copy. It now has disks of 3.8 TB, and senior sites' custodians count. On seed 41 the worst site then took 2.86 floors,
because the model gave each site's proof an eighth of a fetch's share of the origin. Sharing by connections gave 1.22. That follows `origin/read_window.py`, but no live run at this size has confirmed it.
With empty disks and 4,000 machines, the worst site took 1.15 to 1.17 on three seeds, and the origin sent one copy. So what is left over the target comes with full disks; it was not traced further.
A model in which a site stopped feeding between its last byte and its listing cost up to 1.34 floors and 1.7 origin copies there.
