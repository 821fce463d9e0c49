# An empty root for each server

**Problem.** A server saw the machine's live tree, less a list of secrets. Four mechanisms raced with whoever changed that tree: covers, frozen folders, inotify and fanotify. Two leaks stayed open: a wrapper with private
mounts read a replaced secret, and without root a replaced folder showed until it was covered. Under root every open waited for the keeper, which made importing torch 1.2 to 1.5 times as slow.

**Choice.** The server's process builds a root from an allow list and pivots into it. What is not in the list has no path, so nothing has to be watched.

All figures are from two cores of a shared virtual machine at a load average near 50, with `python -m bench.launch`, which alternates with a run by hand.

| | 0.6.0 | Now |
|---|---|---|
| `import torch` 2.13, over the same by hand (median of 10 and 25 pairs) | 1.235 | 0.988 |
| The same from the launch until ready, with a keeper that was not started ahead | 1.285 | 1.024; 1.034 in another run |
| A shell's launch, three medians of 60 | 72, 73, 69 ms | 39, 36, 37 ms |
| The same on four cores, at a lower load | 38, 38 ms | 35, 32 ms |

Deciding the list takes 3 to 9 ms, its 70 mounts 2 ms, and the pivot 1 ms. We had feared the number of mounts ([server-namespaces](server-namespaces.md)), and that was wrong.

## Who decides the list

| Option | Trouble |
|---|---|
| Only `expose` | Every existing runtime breaks |
| The agent, in a thread | Some hundred system calls each take the interpreter lock from a busy event loop, and a dead mount keeps a thread |
| The server's parent | It must hear a stop while a look hangs |
| **The server's own process, before `exec`** | It may import little, so paths are found without `re` |

Scripts are read two deep, since a pyenv shim names its root and a wrapper names its environment. Only the runtime and its own script can ask for a path that does not exist yet. Others' scripts try paths such as `~/.x`, which would expose all of `HOME`.
A named file is exposed alone, but a named program brings its folder, since it may import its neighbours. Real pyenv shims, a conda installation (by path, `conda run` and `conda activate`), Node.js, Java, gcc and `nvcc --version` ran unchanged. No GPU was at hand.

Following absolute paths alone was too little. Of 38 further cases, written as people write runtimes, 36 failed (`test_ordinary_runtimes.py`):

| What failed | Rule now |
|---|---|
| `. "$(dirname "$0")/env.sh"`, `cd ..`, `.venv/bin/python`, `Path(__file__).parents[1]` | A relative word is tried from its script's folder and from each named folder. Scripts that lie together count as one |
| The second server, which met the first one's socket, log or pid file as a mount that it could not remove | Those bring their folder, as they did while absent. Doing so for every named file would show the neighbours of each key file |
| Docker's socket and NVIDIA's daemons, which clients look for under `/var/run` | That link is kept |
| Editable packages of the system's Python, a linked `/usr/local/cuda`, a program's run path, `~/.cache/huggingface` | Each is followed or listed |
| A script that only tests for `~/.env` while `~/.aws` is hidden, which was refused | Only the runtime's own words can have it refused |

One wrong guess: nothing may be imported after the pivot, and `os.execvpe` imports `warnings`. Only servers that were themselves Python had that library in view.

## A secret inside an exposed folder

A mount covers a file and not its name, so no cover lasts through a rename.

| Option | Trouble |
|---|---|
| Cover it, and again when it changes | The race that was to be ended |
| Refuse every such launch | `hide` would have no use left |
| Landlock, allowing each other entry (not built) | New files in the folder could be written but not read, and wrappers could mount nothing |
| An overlay with the cover on its own entry (not built) | It remembers absent names, so the folder is not live either |
| **Show the folder's other entries in its place** | Nothing can be added directly in it. So a runtime that awaits a file there is refused |

The last is part of the list and needs no upkeep, so its tests run with no keeper at all. With covers in its place, all 22 cases of a changing secret failed, and so did the wrapper with private mounts.

What the nodes themselves keep is still covered, and covered again. A script beside the runtimes file that writes beside itself is ordinary, above all in a local cluster, and refusing it would break more than it guards.
That leaves one known issue, which listing the path under `hide` closes. So does an agent of 0.6.0 between the install and its restart, since it does not tell the keeper which kind each hidden path is.

We tried to end it by one rule: whatever the nodes keep is a secret too. It takes one line (`secrets = own | ...` in `AllowList`), and would let covers go altogether.
Six runtimes were then run on a local cluster under root, with the cluster, the runtimes file and the scripts in one project folder.

| The runtime | As it is | With that rule |
|---|---|---|
| Writes into an existing folder of its own | Runs | Runs |
| Writes a new log in the project, or in `/tmp` | Runs | Both are refused |
| Has a new `HF_HOME` in the project | Runs | Refused |
| Writes a pid file beside its script, or a file after `cd` | Runs | Both fail on a read-only folder |

A folder cannot be both live and without one name, unless something stands in each look-up or open, which is what this design removed. So the rule was dropped, and two parts of the leak were ended at no such cost:

- Under an ordinary user, the one folder that holds such a file is shown entry by entry. Release 0.6.0 froze that folder, so nothing that ran then stops running.
- The keeper enters a wrapper's private mounts to cover a replaced path there too, where it used to stay in view for good. Killing the server would have been shorter, but one edit of the runtimes file would then stop such a runtime on every machine.

### A second attempt to do without covers

We built two roots that never show a real folder above what the nodes keep, and ran six runtimes under root, in a project folder that holds the store and the runtimes file.

| The runtime | Covers | Each such folder is a read-only tmpfs | A writable one |
|---|---|---|---|
| Writes into an existing folder | Runs | Runs | Runs |
| Writes a new log, or has a new `HF_HOME` | Runs | Refused | Runs, and the files never reach the machine |
| Writes a file after `cd` | Runs | Fails | The same loss |
| Renames a file between two folders of the project | Runs | Fails with `EXDEV` | The same |
| Reads a file that appears after its launch | Runs | Fails | Fails |

Time is not the obstacle. With 900 entries in the folder, three medians of 11 launches were 70, 95 and 86 ms, against 78, 64 and 61 with covers, at a load average near 40. With 100 entries the noise was larger than the difference.

Having the keeper bind later entries in looked as if it would turn the leak into a delay. It would not: an editor's draft is such an entry, and its bind would go on showing the file after the rename.

We also tried an overlay whose *upper* layer is the real folder. Writes do reach the machine, and the cover does outlast a rename. But a draft that was once looked up still gave the new secret after the rename, `flock` was not shared with the machine,
a socket that the server bound refused the machine's clients, and later entries stayed absent until a remount. It also needs a work folder outside the exposed one, on the same file system.
FUSE, or a seccomp filter on every call that makes a name, would put the keeper back into the server's look-ups. Neither was built.

So covers stay, but only where the folder has to be live: **a folder above what the nodes keep is shown whole only if the server may write to it, or its runtime awaits an entry there.** One that cannot be listed, or is too large, also stays whole.
That ends the race under the systemd unit wherever root owns the folders above the store, the credentials and the runtimes file. Of the 11 kinds of replacement in `test_secrets.py`, 10 showed the new secret to such a server before, and none does now.
The price is that such a server sees no entry that root adds to those folders later. Under root every folder is writable, so nothing changes there.

### The end of covers

The leak turned out to last for as long as a server kept a descriptor, and to allow writes ([replaced_folder_stays_open](bugs/replaced_folder_stays_open.md)). So the one rule above was adopted after all, with the refusals in its table, and covers have gone.

A file that is mounted alone would go stale when it is replaced, as `/etc/resolv.conf` is. The keeper compares those once a second. That bears on no secret.

## A copy that comes later

The root is put together in the parent's mounts, at `/proc/sys`, and the server's mounts follow those. So the parent attaches a copy with a plain bind. It is made read-only elsewhere first, because a remount does not propagate.
Entering the server's namespace with a detached mount would have needed Linux 5.12 for that.

A plain unmount fails while a file is open or mapped in any namespace that follows, which is exactly when a pin must stay. With a lazy one, three tests fail. Requests and answers are notes in the keeper's record, so they outlast an agent.
With 300 copies attached and 2,000 passing through, an attach or a detach took 1.0 ms, and 2.5 ms at p99. A wrapper that makes its mounts private gets no later copy. An unmount does not see files that are open through a wrapper's own mount, so a detach also waits until no namespace of the server lists one.

## Tests that were replaced

Older entries name `test_hiding.py`, `test_replaced_secrets.py`, `test_swapped_folders.py` and `test_dead_mounts.py`. Their cases are now in `test_secrets.py`, for both users where they were for root alone, and in `test_allow_list.py` and `test_attaching.py`.
Those on fanotify and on frozen folders' upkeep went with the code. Two things that they asserted no longer hold: a root server does not see new entries beside a secret, and it cannot rename files across that folder.
