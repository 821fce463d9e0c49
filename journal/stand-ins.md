# Keeping test apparatus out of the nodes

## The problem
In 0.4.0, thirteen modules of the nodes imported the switch by which a local cluster is [partitioned](cutting-links.md), and four of them waited on it.
The fault simulation patched fourteen names to get its own clock, catalog and network into a controller, so each new part of the controller could break it.

## Where the switch went
| Option | Why not, or why |
|---|---|
| Keep the checks, behind an interface with another name | The nodes would still poll and queue for a case that they never meet |
| The lab replaces sockets or the event loop in the node's process | It is patching again, and it misses the sockets that C and Rust code use |
| A wrapper around the code that moves a stream's bytes | A frame that arrives just as the cut begins must be held whole, and only the stream knows where a frame ends |
| **A `Network` that makes each connection, with subclasses in the lab** | The nodes lose all their checks, and the layers forbid them to import the lab |

A local cluster starts its nodes through `lab/node.py`, which passes the lab's network in. Two costs remain. The lab's subclasses depend on which methods of
`Channel` and `Stream` move bytes, so a new one leaks through a cut until it is overridden; `--hosts` in the fault suite is the check on that.
And the origin's client, whose sockets belong to obstore, awaits `Network.route` before each request and piece. On a real network that does nothing.

The configuration still accepts `gate_file`, because local clusters of earlier releases have it stored. The caps that a local cluster puts on its links,
disks and origin are still keys that the nodes obey themselves.

After the move, the simulation's seeds took other courses than before. The likely cause, not confirmed, is that a timer less was set for each dial,
which changes the order of timers that are due at the same instant. Passing the controller its `Surroundings` then changed no count in the four seeds compared.

## The fakes
| Real thing | Stand-in | Shared tests |
|---|---|---|
| An agent's disk | `FakeDisk` | `tests/contract/agent/test_disk_contract.py` |
| The catalog on etcd | `FakeCatalog` | `tests/contract/catalog/test_contract.py` |
| An S3 server | The own origin, and `FakeBucket` | `tests/contract/origin/test_bucket_contract.py` |
| A kubelet | `tests/support/kubernetes/kubelets.py` | None. A real kubelet has tests of its own |

The bucket's contract showed that the fake could not delete, ignored conditional writes, and served ranges past the end. It does all three properly now.

Four things stand in for an agent, and they were not merged, because each leaves out what its user cannot afford.

| Stand-in | Has | Why the first would not do |
|---|---|---|
| `FakeAgent` | The real state machine, on a fake disk | |
| `Fleet`, in the scheduler's tests | Scripted reports | The tests must send reports that no correct agent would |
| The simulator's machine | The real store, and rates | It plays three days of 2,000 machines in minutes, with no files or chunks |
| `LightAgent`, in `bench/control_plane` | The real protocol over TLS | Ten thousand of them must leave the cores to the controllers |

The scheduler's tests and the simulation each had a checker of commits. They now share the simulation's, which is the stricter. Its rule that a manifest never
changes was wrong for the others: a purged version's manifest is emptied, sometimes a few commits after the purge. The checkers of the fault suite and of
`weightline bench` stay apart. The first shares no code with the product on purpose, and the second ships in it.

## The size of an install
A plain install is 228 MB, of which pip and setuptools are 27. The largest libraries that an agent never imports are rattler (43 MB), which installs etcd,
Hugging Face's client with its dependencies (about 30), and gRPC with Google's libraries (25).

| Option | Why not, or why |
|---|---|
| Extras for controllers and publishing | `demo`, `up` and `publish hf://` would stop working on a plain install |
| Our own download of etcd, and our own search for the hub's token | About 155 MB, but we would keep up two pieces of plumbing that libraries do well |
| **A list of the agent's dependencies, for `pip install --no-deps`** | 119 MB on the machines that there are thousands of. A test compares the list with the agent's imports |
