# Running existing programs unchanged

A model that tried 0.8.0 as a new user found that `from_pretrained("org/model")` failed offline, that no command
downloaded a version, that KServe could not name one, and that a second Triton failed on its gRPC port. With
`{port.NAME}`, two Tritons from `nvidia-pytriton` became ready on one machine, each with its own gRPC and metrics ports.

## A Hugging Face cache

One link and one file `refs/main` are enough for the hub's client. The question was who keeps them.

| Option | Outcome |
|---|---|
| One cache on the disk for each machine | It would name every team's copies, and `main` could mean only one tag |
| A folder on the disk for each start | It needs cleaning up, and the agent may be away when a hook is due |
| A small file system in the server's root, kept by its keeper | Chosen. It vanishes with the server, and its links can lead only to what is mounted there |

The names move just before the hook, and not when the copy is mounted. A reload is staged while the old weights still
serve, and a program that read a file by name in that time would mix two releases. The cache is read-only, so a program
that is online by mistake fails instead of loading the hub's newest commit.

For a Pod, links to other volumes were considered, but each container mounts those where it likes. So the volume is a
file system with the same entries, and with the Pod's copies mounted inside it.

## Claims on PersistentVolumes

The driver and the gate controller rewrite a claim as the inline volume that it stands for, so nothing after that has a
second path. Two things in Kubernetes shaped the rest.

- `volumeLifecycleModes` cannot change on a CSIDriver that exists, so a plain edit would fail every upgrade from 0.8.0.
  A hook that makes the object again would leave new Pods without it during the whole upgrade. The chart keeps what is
  installed, and the operator deletes the object once.
- KServe marks only the mount as read-only, and not the claim. A debugging container can be added later with a writable
  mount, which runc 1.2 would honour. Refusing such claims would shut KServe out, so the driver reads these Pods again
  before each container.

## `pull`

A record of finished ranges would have to be synced with them. Instead a resumed pull hashes what it finds against the
chunk list, which costs a read of what was already there and also catches a torn write.

It checks SHA-256 as well as the chunks. The chunk lists come from the origin, and the API gives a client only
SHA-256s, so without that the origin alone would vouch for the bytes.

`python -m bench.publishing.pull --size 3GB --files N` ran three times in turns, on four cores of a loaded host, with all
disks in memory. The seconds show only proportions.

| Files | `pull` | Its processor time | An agent's fetch | Its processor time |
|---|---|---|---|---|
| 8 | 1.82 to 1.99 s | 5.9 to 6.5 s | 1.06 to 1.20 s | 3.3 to 3.7 s |
| 1 | 2.36 to 2.72 s | 5.6 to 6.8 s | 0.97 to 1.31 s | 3.1 to 4.0 s |

The second hash probably explains the difference, though it was not timed by itself. SHA-256 cannot be split, so one
large file is bound by one core.
