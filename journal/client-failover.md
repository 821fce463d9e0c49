# Hedging, and why every write has a key

## Problem
A paused or cut-off controller accepts the connection and says nothing. No request may wait more than 3 s, yet a request for 5,000 replicas
can rightly take longer than any timeout that would achieve that.

## Choice
A short timeout followed by a retry would abandon slow calls that were about to succeed, on every controller in turn. The client instead
leaves the first try running, sends the same call to the next controller after 0.7 s, and takes the first answer. 0.7 s lets it pass two
silent controllers of five with time to spare. Each try is a thread around `http.client`, since connecting and the TLS handshake block too,
and the standard library keeps a command's start near 100 ms.

Hedging makes duplicates normal. A copy of `scale 5` can sit in a paused controller and be delivered after `scale 10`; a late
`stop --version` would stop starts made since. That each command is harmless when repeated *at once* is not enough. Closing the losing
connection would not be enough, since the controller may have passed the command on already. So every write carries a key, which the leader remembers
with its outcome. `verify` and `purge` are too costly to do twice, so a quick read finds a working controller first and they hedge only after a minute.

A wrong first guess: the client reported `overloaded` ("nothing changed") if any controller had said so. If another had dropped the
connection, the outcome was in fact unknown. It now says `overloaded` only if every try was refused.

## Measured
`python bench/api_load.py failover`: 3 controllers, 12 machines, ten starts a second on schedule from six clients, 50 starts for each row.
One run on a shared 32-core machine; no call failed.

| Fault | Longest answer, ms | Longest time until the client saw `running`, ms |
|---|---|---|
| Leader paused | 746 | 774 |
| Standby paused | 707 | 741 |
| Leader cut off | 788 | 965 |
| Standby cut off | 708 | 962 |
| Leader killed | 335 | 370 |
| Standby killed | 12 | 48 |

The medians were 7 to 8 ms and 36 to 42 ms. The run does not control which controller leads etcd; losing that one adds an election.
