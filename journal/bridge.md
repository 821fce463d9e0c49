# The bridge to stock routers

## The problem

A model that tried 0.8.0 as a new user found that Traefik and Prometheus could read nothing that the API gives, and that the
example router answered the first request to a deployment at zero with 503. Every user had to write a router and an autoscaler.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Where it runs | A client of the API | The controllers could serve these forms. They would then have to answer while the catalog is away, and carry users' requests |
| Which deployment a held request is for | A port for each deployment that may be woken, which is kept across restarts | A header or a prefix on one port. An SRV record or llm-d's file gives only a host and a port, so each router would need a rule |
| How to wake | The bridge lists itself, and passes requests on | Traefik's `forwardAuth`. It suits no other router, and costs every request a call |
| Several bridges | Conditional writes, and a calm period that begins again when the `etag` changes | An elected bridge, which needs a record. Comparing `updated_at` with the bridge's clock, which may be wrong |
| The saved list | Used only if the catalog is silent for 2 s | Used at once. A list that is hours old would then replace the routers' own for a moment, and ports go to other models |
| A revoked token | 503 and SERVFAIL, on which routers keep their lists | An empty list, which turns an expired token into an outage |
| Deployments with no replica | They are listed every 2 s | A stream of deployments, which the API lacks. With 2,000, the idle bridge uses under 0.01 of a core |

The examples of a router and an autoscaler stay. The manual of 0.8.0 tells users to run them, and the router also does two things
that stock routers cannot: it routes by attachment, and uses a replica on a dead machine as a last resort.

## What the real programs showed

- **HAProxy had no server for a second when a replica took the bridge's place,** and 32 requests failed. Both were on one host, so their SRV records had
  the same target. Each now has a name of its own, and the gap went. HAProxy still removed the old server just before it added the
  new one, so the guide sets `hold obsolete`.
- **Traefik cut about one stream in 200,** with no roll or fault. The first guess was a replica that had been stopped early. Its log showed a
  known race instead (traefik/traefik 11767): a server begins its answer before Traefik has finished with the request's body. A `retry` with a
  `status` makes Traefik read the body first, and no stream has been cut since. That needs Traefik 3.7. `buffering` would do it in older
  releases, but also holds answers back.
- **Traefik refuses an empty table,** so it kept the route of the last deployment after that was deleted. Empty tables are now left out.
- **The bridge failed to start in one of four runs of the benchmark.** It took its 2,000 free ports before that of `--dns`, which was in the same range.
  It now takes the given ports first. The cause was inferred, since that run's log was not kept.

## Speed

`python -m bench.api.bridge` has 2,000 deployments of two replicas. A time runs from sending the call that removes a deployment's replicas until a reader has an
answer without them. The controllers, 600 light agents, the bridge and the reader shared four cores of a busy host, so the tails are mostly the host's.
[Performance](../docs/reference/performance.md#the-control-plane) has the figures.

The bridge builds each answer anew. That takes 7.5 ms of processor time for Traefik and 2.5 ms for Prometheus, and 2.8 ms to take in a change, so nothing is cached.
Full collections of garbage raised the worst of those to 32, 22 and 21 ms, so the bridge collects as seldom as a controller does. In five runs the medians were then 33 to 52 ms
instead of 55 for Traefik, and 24 to 32 instead of 39 for Prometheus. The worst changes of those runs took 80, 98, 227, 201 and 124 ms, on four cores of a busy host. The manual has three later runs on 32 cores, which were no better.
Traefik took on a new route among 2,000 within 1.1 s, of which 1 s is its own interval.

nginx 1.31 was tried once with the guide's settings, and answered all of 5,292 requests through three rolls, a restart of the bridge and two wakings.
