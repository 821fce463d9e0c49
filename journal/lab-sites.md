# Sites on one host

## The problem

Sharing between sites can be built only against links that are narrow, long and can be cut, for up to 100 sites on one host and without root.
Connections that do not exist yet must be shaped too, whichever library opens them.

## Shaping

| Option | Result |
|---|---|
| Network namespaces with `tc` | Real TCP windows, but they need privileges, and the lab must not |
| Delays inside `Channel`, `Stream` and the origin's server, as the cuts have | Three implementations, and a fourth for each new library. The chunks move in native code |
| A proxy thread in each node | It shares the node's interpreter lock and spoils its processor figures |
| A proxy that is told the target in a preamble | Every client would have to send one |
| **A proxy that opens a port for each target on request** | Chosen. The product's whole part is `Network.via(address)`, which returns the address to dial |

Only the last was built. Each site has its own loopback host, so any port on it belongs to that site, also one that the lab has never heard of. The proxy's port is on the target's
host, so certificates still fit. One carrier serves four sites, and the caps are shared through mapped files.

| Site's rate, round trip | Measured round trip | One connection, over its cap | 16, over the site's |
|---|---|---|---|
| 1 MB/s, 340 ms | 341.2 ms | 1.005 | 1.004 |
| 12.5 MB/s, 5 ms | 7.2 ms | 1.004 | 1.005 |
| 125 MB/s, 100 ms | 102.2 ms | 1.003 | 0.989 |

That is `python -m bench.wan_links`. An idle link saves up 20 ms, hence the excess, and the event loop's timers add up to 1 ms each way.
There is no loss and no slow start. A sender can run a few MB ahead into its own socket's buffer, so the origin's own counter is a little higher than what crossed.

Chunks between sites are encrypted, so the caller names the version when it asks for the address. Connections to the origin are pooled, so there the carrier reads each request's key,
and `bench` finds the version afterwards.

## What a site costs

Twelve sites of one controller and two machines, on four cores of a busy host. They were up in 10 to 12 s, at about 3.6 s of processor time each, most of it imports.

| | Memory | Idle processor |
|---|---|---|
| Controller, with etcd and its TLS proxy | 81 MB, and 128 MB of log that etcd allocates on its disk | 10.2% of a core |
| Each agent | 29 MB | 0.2% |
| Carrier and forwarder | 5 MB | 0.1% |

A hundred would have idled on ten cores, so that was the worst. An idle controller made 25 calls to etcd a second, nearly all so that another controller could take over in time.

| A sole controller now | Calls a second | Idle processor |
|---|---|---|
| Before | 25 | 10.2% |
| Commits every 0.6 s instead of 0.15 when idle, and probes its own lag every 1.2 s instead of 0.2 | 16 | 6.3% |
| Also asks for etcd's status every 0.5 s instead of 0.1 | 8 | 5.2% |

Each is one run, and the host's load rose from 28 to 56 between the first and the last. The calls after the first row are worked out from the periods.
The scheduler still takes a step every 0.15 s. The price is that a sole controller notices its etcd's death up to 0.4 s later.
Clusters with several controllers are unchanged.

## The rival: each site pulls for itself

`sites-burst` with seed 1 has 8 sites with links of 2 to 4 MB/s, an origin of 8 MB/s and a model of 64 MB. Single live runs on four cores:

| Disks | Each site's p99 | Over its own floor | Into each site | From the origin |
|---|---|---|---|---|
| Empty | 58 to 72 s | 2.0 to 4.1 | 1.00 to 1.01 copies | 8.1 |
| Full, with 0.6.0's checks before an eviction | 113 to 124 s | 3.7 to 7.2 | 1.0 to 2.1 | 12.8 |

The first row is the rival to beat. The second also pays for proving the small sites' sole copies at the origin, which sharing between sites should not get the credit for.
The simulator gives 66 s for the first row's mean, where the live run took 65 s. Its eight round trips before a copy begins are an estimate, which this run is too long to test.
For `hundred-sites` it gives 51.6 floors. That has not been run live at full size.
