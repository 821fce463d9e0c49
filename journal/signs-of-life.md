# Telling a hung server from a busy one

**Problem.** Without `ready.http` the probe is a connection, which the kernel completes for a paused server too. An independent test, by a model, found such a server listed after a minute. A stricter probe could take all busy replicas out together.

Only the last option was built. The others fail on paper.

| Option | Verdict |
|---|---|
| Send a request | The protocol is unknown |
| Require that the probe is accepted within 5 s | A server with one thread accepts nothing during a long request |
| Look only for paused processes | It misses a deadlock |
| **Require a sign of progress** | Chosen |

**Choice.** Each probe lengthens the listener's queue unless the server accepts it. A server whose queue only grows is still well if its processes use over 1% of a core and none is paused, or if it has taken a new client.
One that sleeps while an accepted client stays connected may be waiting for another service, so it has `unhealthy_timeout` before it is unlisted. Only a paused server is stopped after `unhealthy_timeout`; an idle one has `ready_timeout`.

**What cannot be told.** From outside, a loop without end looks like work, and a deadlock with a connected client looks like a wait. Only the server can tell, through `ready.http`.
