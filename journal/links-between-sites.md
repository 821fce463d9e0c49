# Links between sites

## Problem

One cluster that was stretched over three places could start nothing in a place that was cut off, since its catalog was elsewhere. So each site is a whole cluster.
That leaves four questions: how sites reach each other, how they know each other, who belongs, and what they tell each other. The answers had to hold for 100 sites,
for a cluster that already runs, for a site behind NAT and for a guest that lies.

## One connection for each pair of leaders

| Option | Why not |
|---|---|
| HTTP calls to the other site's API | Nothing can call into a site behind NAT, and a guest would need a route to the API |
| Every controller linked to every site | A question for a site behind NAT must still find the controller that holds its connection |
| A hub | It makes one site special, and adds a round trip |

Both leaders dial while they have no link, so NAT needs no setting. A standby's question goes through its leader. Whoever asks sends it again on each new way, so handlers must bear repeats.
At first two sites behind NAT never met, and so could not ask each other's consent. Now a link that is missing for 1.5 s is also tried as a tunnel through a near trusted site, and a direct one replaces that whenever it comes about.
Forwarding only the questions would have needed further rules for summaries, beats and removals. A tunnel is a `Channel` like any other, so it needs none. What a site carries for others is not within its own bound on summaries.

## The port, and the handshake

A port of its own was the first plan. But a running cluster has PORT to PORT+3, and PORT+4 may be another controller's. So other sites call at the nodes' port, and TLS's server name selects another set of authorities.

The first version had one such set, with all sites' authorities, and afterwards checked which of them had signed the certificate. That was two checks for one fact, and a guest could have announced an authority with another site's subject.
Now the server name says who calls, and the certificate is checked against that site's authority alone. The second check was deleted. Choosing by name costs a lone cluster nothing that shows: a handshake took 1.9 to 2.1 ms of processor time with it, and 1.8 to 2.2 ms without.

An invitation is a short-lived authority of the same kind: its secret gives a key, and the inviter records only that key's certificate. So a cluster that joins passes the same handshake, and the listener never talks to an unknown caller.

Comparing the origins' addresses would refuse one bucket under two endpoints, and accept two under one name. The inviter writes an empty object, and the joining site looks for it.

## Who belongs

Each name's records have a total order: tenure, removal, serial. Sites keep the highest, so they agree in any order of hearing, and the same merge keeps the list among the facts that outlast a restore.
A site pushes the changes that begin with it. Each beat has a checksum of the list, which finds whatever that missed. Pushing every change on to everybody would have cost 10,000 messages at 100 sites.

Order alone cannot stop two inviters from giving out one name. A write-once object at the origin does. Without it, the simulation's race admits both.

`tests.simulation --memberships` passed its first seeds, and found three faults once takeovers and leaving were added to it.

| Fault | Fix |
|---|---|
| A new cluster that had a name before it took over preferred its own list of one, and so knew no other site | The inherited list is dated after its own |
| After a second join, only the changed records were saved under the new date, so an accepted loss dropped the rest | The whole list is saved at each change |
| A site that had left during a cut never told one that dialled it | It answers with its record before it hangs up |

The first and third failed 6 of 16 seeds between them, and the second 3 of 100.

## Summaries

1 Mbit/s among 99 links is 1,260 bytes a second for each. These sizes are worked out, for a site that holds 70,000 versions.

| Form of the versions held | Whole | For one new copy |
|---|---|---|
| Their names | 2 MB | The same, or a log that must be acknowledged |
| One Bloom filter, wrong for 1 in 240 | 100 kB | The same, which takes 80 s of the link's share |
| 256 shards of two-byte marks, as often wrong | 140 kB | 550 bytes |

So a summary has parts, each of which replaces the last, and a token bucket for each link decides when changed parts go. Shards take turns with the small parts, which would otherwise wait minutes behind a first exchange.
In `tests/unit/sites/test_summaries.py`, with every part changing each second, a site sends 0.85 Mbit/s with headers and beats. A new link begins from nothing, so such a site's versions take up to five minutes to be whole there.
Standbys hold the last summaries, so a change of leader loses none. A part used to be sent only when it changed. After a power cut, a test once saw a wrong count of machines for 90 s.
Repeating the parts every 30 beats bounded that before we knew the cause. With the repeats off, 9 of 30 simulated runs of power cuts and short pauses left a controller wrong, and always in the same way.
The fence still named it, so it took itself for the leader and dropped all that its successor sent at the start of the term. A deposed leader's summaries were also believed by the third controller.
Now a standby believes only the leader that its mirror names, and asks that one for everything at each change of term.

## What it costs

`up --sites 100 --controllers 1 --machines 2 --round-trip 100ms` ran once, on 32 cores with a load average of about 90 from other work. It took 34.8 s, of which 0.3 s was waiting for the 4,950 links after the machines were ready.
A lab's sites are given each other's records in a file, since 100 joins one after another would cost every site 100 commits.
When idle, a site's controller, proxy and etcd took 6.5% of a core, against the 5.2% measured at 12 sites with no links, and sent 14 kbit/s.

Beats slow down to one in 4 s at 100 sites, so an idle link's end is noticed after 11 s. A link that owes an answer is probed, and is given up after 5 s in a fleet of any size.

## A guest with no name in its invitation

A guest that chooses its name could take one that versions admit for another, so `site invite --guest` at first needed a name. A generated name would have surprised whoever had given one to `init`.
Now the guest keeps its own, once every trusted site has said that no version admits it.
