# Attachments above the agent, and what routers are told

## The problem

A new adapter restarted every server. Hosts have thousands of adapters, with hundreds on one server, and they change all day.

## Where the records live

| Option | Cost of one more | Outcome |
|---|---|---|
| A map in each `Start` and `Deployment` | It rewrites a record of up to 10,000 entries, and the deployment's `etag` would change under its autoscaler | Not built |
| A `Lease` for each, beside such a map | The same, and two records that can disagree | Not built |
| An `Attachment` for the request, and a `Binding` for each replica, which is also the lease | Two small records | Chosen |

Orders and reports still carry a server's whole list, so a lost message needs no repair. A detach is an explicit order, and a load that the orders omit stays. Otherwise a restore
would unload every adapter that is newer than the backup. A load's serial holds the catalog's generation, so the leader can tell one that the catalog has lost from one that was detached.

A changed binding also commits its replica's `Start` unchanged. So orders, events, their replay and other sites' views follow with no second path.

## Rules that came from asking what could go wrong

- **One server tries first.** A hook that hangs ends its server, so a bad adapter on all replicas at once would end the deployment. It costs one more load's time when several replicas want it.
- **A stop waits for a handover.** With `--replicas 1`, a roll would leave the adapter unserved for a fetch. Giving it to the first new replica instead would pile all adapters onto that one.
  So the deployment asks `may_stop`, which serves drains and lower counts too.
- **Silence hides other reasons.** A replica that was unhealthy or reloading would have come back as `unconfirmed`. So the reason of a silent one records that it was not serving.
- **The stream of endpoints is never resumed.** It sends the list, and then each changed replica as it is now. Replaying old events after a newer list could offer one that is draining.
- **Refused requests look like no demand.** The example autoscaler would have scaled down during a slow return from a power cut, so it counts no calm while nothing serves.

## An adapter that ends its server after the hook

Only an end inside the hook was counted, so such an adapter was given to every replacement at once, for ever.

| Option | Why not |
|---|---|
| Let no second replica load it until the first has served for a while | Every attachment with several replicas would take 30 s where it takes 0.3 s |
| Count each crash against all that the server had loaded lately | A replacement loads them all at once, so innocent ones would be blamed, paused and retried in step with the bad one |
| Count it against the last one loaded | It costs a server for each innocent one |
| **Trust one that has served for 30 s anywhere, and halve the other suspects with each crash** | Chosen. It costs one more write for each attachment, and about log2(N) servers for N new ones |

Trust is recorded when the leader has seen it earned. Inferring it from the attachment's age would trust a bad one after any 30 s without a catalog.
The price is that a bad adapter can still end all its replicas once, and that one which serves for 30 s before it does harm is never blamed.

## Measurements

These are single runs on four cores of an overloaded host. With 800 adapters on the two servers of one machine, the median wait for one more was:

| Change | Warm | Cold |
|---|---|---|
| At first, one straight after another | 149 ms | 192 ms |
| Advice searched a tuple for each pinned copy, which was a true square; orders were built anew each time. Both fixed | 126 ms | 188 ms |
| The same code, with 0.25 s between requests | 142 ms | 207 ms |
| The agent's idle time counts as its rest between steps | 69 ms | 143 ms |

The first guess was that the leader would be the limit. It is the agent, each of whose steps still looks at all of its pins and copies: about 50 ms of processor time for a warm attachment at that size.
So filling one machine, one adapter at a time, still costs the square of their number, with a small factor. Steps that look only at what changed are the next thing to try.

A cold 50 MB at 500 MB/s took 260 ms: 30 until the agent acted, 19 to evict, 100 to fetch, 43 for the last of the write-back, 42 in the hook, and the rest in small steps.

## What failed

- The first serial was the generation shifted left. Real generations are huge, so every commit overflowed. The scripted fleet and the simulation both use generation 1, and only a real cluster showed it.
- The indexes assumed that a binding's name fixes its attachment. Seed 53 of `--attachments` left a stale entry that failed the leader's steps, and passes since they allow for a change.
- A binding that was marked to leave a crowded replica, with nowhere to go, never took a new version.
- Seeds 325 and 400 waited for a plain start on a damaged copy to serve again, which by design it never does. The world now stops such a start, as its reason tells its owner to.
