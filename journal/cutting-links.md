# Cutting links and killing machines without root

## The problem
A local cluster must imitate a machine crash, a freeze and a partition, on a laptop or in an unprivileged container,
for a thousand nodes, with several clusters side by side. The options below were judged by what they need and what
they miss; only the chosen ones were built, so only they have figures.

## Partitions
| Option | Why not, or why |
|---|---|
| Network namespaces with `tc` or `nft` | The truest, and blind to our code. Needs root or user namespaces, which containers often forbid. Clients and servers would no longer share the machine's loopback |
| A proxy in front of every node | Every weight byte would cross one more process, so a benchmark would time the proxy |
| SIGSTOP for a cut | A cut node must go on running, and answering clients. That is where stale answers come from |
| **A gate: one shared byte that each node reads** | Costs a memory read on each send and receive. Two bits give one-way cuts |

The gate holds traffic instead of refusing it. A refusal tells the other side at once; a real partition says nothing,
and timeouts are what we want to test.

Its weakness is that it trusts the code under test: a socket that forgets to look at the gate leaks through a cut.
It also lets TCP handshakes complete, and in a one-way cut lets acknowledgements back. Real partitions on separate
machines are the check on both.

etcd cannot read the gate, so the members advertise the addresses of a small forwarder (`lab/switch.py`). The hard part
is knowing who calls: the traffic is TLS, and every caller has the same source address. The forwarder finds the
connection's inode in `/proc/net/tcp` and looks for it among the controllers' open files. That lookup runs beside the
connection, not before it: while no gate is closed, nothing waits for it. The first version forwarded the client ports
too, which was needless, as a controller only ever talks to its own member.

## Finding a node's processes
`kill` must reach a server whose agent crashed an hour ago, and that server's children.

| Option | Why not, or why |
|---|---|
| A cgroup or a PID namespace | Right, but needs root or delegation |
| Process group or session | Servers get their own, and any child may start one |
| Walking the process tree | Orphans leave it. A subreaper for each node would fix that, with a thousand more processes |
| A variable in the environment | A child can clear it, `setproctitle` overwrites it, and another user's is unreadable |
| The agent's own launch records | The lab would be wrong exactly when the agent is |
| **A resource limit as a mark** | Inherited through all of the above, and anyone can read it in `/proc/PID/limits` |

The mark is the soft `RLIMIT_LOCKS`, which Linux no longer enforces. Its value is a hash of the cluster's folder plus the
node's number. A process could shed it on purpose; this is a test tool, not a sandbox.

## Addresses
Probing for a free port and then using it is a race, and a killed node's port is free for anyone until it returns. So
each cluster takes a random address in 127/8 for its inner traffic, with ports below the ephemeral range. The API and
the origin stay on 127.0.0.1, because `no_proxy` settings and port forwards name that address. Those few ports are held
by a bound socket that never listens: other clusters' probes fail on it, while the node, which sets `SO_REUSEADDR`, can bind.
