# Copies that a server cannot change

**Problem.** Servers write into their model folder: lock files, `__pycache__`, a rewritten `config.json`. A copy is hard links to
blobs that other versions, other servers and peers share. Agents often run as root, and servers run as the agent's user.

## Options

`python bench/agent_confinement.py` at commit `2a279bf`, as root, tries six deeds under each guard.

| Guard | Deeds that still worked | Other cost |
|---|---|---|
| Mode bits | All six | |
| Landlock | `chmod`, `touch` | It only allows, so every sibling of the store's ancestors needs a rule, and creating a file right beside the store failed. With the store under `/tmp`, that is `/tmp` itself. |
| Read-only bind mount in the server's own mount namespace | None | Needs root or unprivileged user namespaces |

Fork to exec took 20, 48 and 22 ms in one run and 9, 16 and 31 ms in another, both at a load average of 260 on 32 cores; they show
only that none is slow. Not built: the immutable flag (root only, stops our own linking, and breaks `rm -rf` of the directory);
a private copy for each server (140 GB of time and space, or a file system with reflinks); a second user (root only, and the
server could no longer write where its operator expects).

**Chosen: the mount namespace.** Nothing on the disk is marked, and the mounts vanish with the server, so there is nothing to clean
up after a crash. The same namespace covers the agent's key, origin token and configuration with empty mounts.

- A mount alone does not stop root, which can remount it or go round through `/proc/PID/root`. The server keeps eight
  capabilities, none of which allows that. We first meant to drop them all, but then a root server could not read a virtual
  environment in someone's home folder, and `DAC_OVERRIDE` does not get past a read-only mount.
- An ordinary user gets there through a user namespace that maps only its own id. The tests run 16 forbidden commands both ways.
- Where the kernel allows neither, a configured runtime fails with a reason; it does not run unguarded. The built-in runtimes only
  read, so they skip it, and the demo works on such machines.
- It is no jail. Root without capabilities still owns `/etc` and the disk's device file.

## Scratch space

The disk cap covers every file in the agent's directory, and a server decides how much it writes. Polling a scratch folder's size
notices too late, project quotas need a particular file system, and reserving space takes it from weights (a 160 MiB disk with a
128 MiB model has little to give). With a namespace at hand, scratch is a size-limited tmpfs that only its server sees: the cap
holds by construction and nothing is left behind. The price is memory, and that an operator must look through `/proc/PID/root`.

## Logs

Logs are the other thing that a server can grow. A pipe to the agent would block or break when the agent is down, and a plain file
has no bound, so each server's [keeper](pins-and-adoption.md) writes two files in rotation. We first charged them by length. A fault
run on a file system of exactly the cap's size showed 303 small files with 7 kB of text taking 827 kB of blocks. They are now
charged in blocks, and an exit status is part of an empty file's name.
