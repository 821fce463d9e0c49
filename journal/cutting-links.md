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
is knowing who calls: the traffic is TLS, and every caller has the same source address. The forwarder gets the
connection's inode from the kernel and looks for it among the controllers' open files.

The first version read `/proc/net/tcp` in a thread for each new connection. It looked harmless, since etcd's connections
are long-lived. But that table lists every socket of the machine, so beside a 330-machine burst each forwarder, even an idle
cluster's, took 70-180% of a core and 300-500 MB, in the path of every commit. Now it asks `sock_diag` for the one socket,
and only once some gate is closed. The first version also forwarded the client ports, which was needless, as a
controller only ever talks to its own member.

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

With 1,000 agents (one run, shared 32-core machine, whole commands): `kill` of one node 0.27 s, `pause` of 300 0.39 s,
`kill` of 300 0.67 s, `restart` of 300 4.7 s, `down` 1.8 s, `up` 17.9 s when new and 17.1 s on the used folder.

## Addresses
Probing for a free port and then using it is a race, and a killed node's port is free for anyone until it returns. So
each cluster takes a random address in 127/8 for its inner traffic, with ports below the ephemeral range. The API and
the origin stay on 127.0.0.1, because `no_proxy` settings and port forwards name that address. Those few ports are held
by a bound socket that never listens: other clusters' probes fail on it, while the node, which sets `SO_REUSEADDR`, can bind.

## What a cut shows
Nine machines, one controller faulted, then one warm start sent to the other two at once; the seconds until it is answered.
Two runs on a shared machine, each hitting the leading controller and then a standby. etcd's own leader may be either.

| Fault | Leader | Standby |
|---|---|---|
| `kill` | 0.57, 0.82 | 0.01, 0.01 |
| `pause` | 0.78, 0.79 | 0.00, 0.85 |
| `cut` | 0.72, 0.69 | 0.83, 0.01 |
| `cut-out` | 0.71, 1.60 | 0.01, 0.77 |
| `cut-in` | 0.91, 2.01 | 0.01, 2.82 |

One-way cuts gave the worst figures. The likely cause, not confirmed, is an etcd leader that cannot hear but still sends
heartbeats, so that nobody stands for election until it steps down by itself.
