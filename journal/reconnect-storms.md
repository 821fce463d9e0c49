# When every client comes back at once

## The problem

Three HTTPS controllers on one core served 2,500 stock clients. After a restart or a 12 s pause they served nothing for as long as the clients kept
calling. A failed call cost far more than a served one: the client closed its connection on each 503, tried again after 0.2 s, and sent every slow call to a
second controller. Handshakes were taken in order of arrival, so most were for callers that had gone.

## What we changed

| Where | Change |
|---|---|
| Client | A connection that has had its handshake is kept after any answer, also when it lost a hedge. One that is still waiting for its handshake is cut |
| Client | Once every controller has failed, the pauses between tries double up to 2.5 s. After a slow answer, the first hedge waits up to 1.8 s |
| Controller | The API is behind the agents' queue: newest caller first, and no handshake for one that has hung up. Until the catalog opens it takes 16 a second |
| Both | The key exchange names one curve, P-256 |

We expected the first three to be enough. They ended the collapse, but the core was still full, and a profile put 73% of it in handshakes.
In memory, the server's side of one took 2.1 to 3.7 ms with OpenSSL 3.0.19 and its default list of groups, and 0.3 to 0.5 ms with any single curve. We did not find out why.

| Handshake, server's side | ms | Verdict |
|---|---|---|
| Default groups | 3.0 | |
| No session tickets | 2.5 | Little gain |
| Resumed, TLS 1.3 | 2.2 | Little gain, and tickets do not outlive a restart |
| Resumed, TLS 1.2 | 0.1 | The same limit, and an older protocol |
| X25519 alone | 0.3 | Some clients lack it |
| **P-256 alone** | 0.3-0.5; 0.6 if the client first offers another | Every TLS 1.3 client has it. It rules out the hybrid post-quantum exchange of later OpenSSL releases |

## Measured

`python -m bench.reconnect_storm`, without raised priority, on a shared host. The load is about 500 calls a second. The table gives the seconds until a second
had half of that, one run a row.

| Code | Host's load on 32 cores | After the pause | After the restart |
|---|---|---|---|
| 0.3.0 | 25-45 | Never in 30 s; it had collapsed while the clients arrived | Never in 30 s |
| All but the curve | 4-13 | 5, and then 10 s of nothing | 23, and unsteady |
| All | 10-13 | 2 | 7 |
| All | 45-120 | 2 | 15 |

## A slow or faulty minority

A controller that answers in 0.6 s is never hedged, so the client stayed with it for good. It now moves after two answers of over 0.25 s. One is not enough,
because the call may be a large one. A failure counts against a controller for only 2 s: in an outage all fail together, and a lasting mark would then tie the
client to whichever answered first, however slow that became.

An untrusted certificate, a refused token, an unknown path or an internal error may be one controller's own, so the client asks the others, and raises it only once a
majority has given it. If a copy of a write is then still unanswered, it says that the outcome is unknown.
