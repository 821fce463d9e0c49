# Only a runtime's settings give a folder or the right to write

**Problem.** The [allow list](allow-list.md) treated a word in a script as it treated a setting, and everything was writable unless it was on a list. So a route opened `/run`, and a test for a file opened `/etc`. Every server also had all GPUs, and a container had no guard but read-only copies.

## Files

| Option | Trouble |
|---|---|
| Only `expose` gives anything | Nearly every runtime breaks, since logs and programs are named in `command` |
| Keep the guesses, and list the dangerous folders | A route can be any word, and scripts stay writable |
| A guess shows only files | pyenv's shims, `cd /srv/app` and `activate` all need a folder |
| **Read-only by default; settings give, and a guess shows one thing, read-only** | A script that writes to a path which only it names needs `expose` |

A write that used to last must now fail, and not vanish in a private folder. So an unshown path that a script names under `HOME`, or in an existing folder of `/tmp`, becomes a link to nowhere.

A named folder stays writable even if the script lies in it, since that is how many runtimes keep their records. The script itself is a read-only mount there.

For a FUSE mount that does not answer, we considered showing all of it after a time limit, read-only. A slow bucket would then show every version, so the launch waits instead.

Shown folders no longer follow the machine's mounts. Having the keeper unmount a late secret would be a race. The price is that a server keeps a file system busy after the machine has unmounted it, and cannot trigger an automount that its runtime does not name.
Covering `/proc/sys` under a root agent keeps a wrapper from mounting a `/proc` of its own in a user namespace, which would have been a way round it.

## GPUs

CUDA numbers the cards that it can open from 0. A server is told those numbers and not UUIDs, because engines hand them to NVML as integers. A daemon gets the machine's numbers. The device of a card comes from `/proc/driver/nvidia`, since its minor number need not be its index.

The change ran on one H200 with driver 580.178.04, under a root agent and under `nobody`. A start with no GPU got CUDA's error 100 even without its variable. With one, CUDA IPC, NCCL with one rank, Triton, Inductor, CUDA graphs and NVML worked as before.
A choice among several cards, NCCL between them, and MIG were tried only with stand-ins. Other makers' cards are not told apart, since we had none to learn their numbering on.

## Containers

The agent reads the options of `run` once the params are filled in, rewrites those that have a confined equivalent, and refuses the rest. It refuses the start and not the runtimes file, so that an upgraded agent still comes up.

Replacing `--ipc=host` by a large private `/dev/shm` would be simpler than covering the copies, but would cut a container off from the machine's programs. An ordinary user has no other tmpfs of that size to move the copies to.
A wrapper's calls to its daemon stay unseen. That would take a proxy for the daemon's socket, which was not built.
