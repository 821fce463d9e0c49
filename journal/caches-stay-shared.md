# Which caches and installations stay shared

**Problem.** All that a server saw was as writable as on the machine. In an independent test, by a model, one team's server left a module in `~/.cache/huggingface`, and another team's server imported it.

**What failed.** We mounted the system and installations read-only, and put an overlay on each cache in `HOME`, whose changes went to the server's memory. That stopped the module. A second independent test, by a model, then found five faults in plain use, each in 2 of 2 runs and none in 0.7.0:

| Fault | Cause |
|---|---|
| A server read a mix of old and new files after the machine had updated a cache | An overlay remembers the names that it has looked up. The kernel leaves changes to a lower layer undefined |
| It read the old files beneath a disk that was mounted in a cache | A lower layer has none of the mounts below it |
| What it wrote and synced in an exposed `~/.cache` vanished | The cache's own rule outranked the operator's rule above it |
| A server that gave up root could not write to its own cache | An overlay's root takes the owner of the upper folder |
| A runtime started only once, since its output in `/opt/app/var` then turned read-only | Paths were sorted into code and data by their names |

| Option | Verdict |
|---|---|
| Mend each fault | The middle three can be mended. The first is inherent in an overlay on a live folder, and the last in guessing what is code |
| Read-only caches | Libraries lock and compile there. Not tried |
| Leave the caches out | It hides models that were fetched ahead. Not tried |
| Copy the caches at each launch | They hold whole models, and a copy misses later updates too. Not tried |
| Keep only the system read-only | Outputs are named under `/usr/local` too, and the caches would stay open. Not tried |
| Undo the change | Chosen at first |

**Why.** The old bug needs servers that load code from a place where another has left different code. The new ones gave wrong bytes and lost synced writes to a single server that did nothing unusual.

**The second attempt** uses only bind mounts, which have none of an overlay's faults.

- Only the system and the `bin` and `lib` folders of an installation are read-only, so `/opt/app/var` is never guessed at. Whatever the runtime names in them, other than a program, stays writable whether or not it exists yet. `expose` outranks every rule below it.
- A team's server gets none of `HOME`'s caches whole. Each fetched model is mounted read-only in its private `HOME`, where libraries can lock, fetch and compile beside it.
- A server of no team is the operator's own, and shares those caches as before. Taking them away would cost a cluster without teams its kernels and the models that arrive later, and keep nobody apart.

A lasting folder for each team was rejected on paper, since it would need a cap and a check for torn entries, which `{cache_dir}` already has.

**A third step** makes `~/.cache/huggingface/modules` private for servers of no team too. A model's own code is copied there under the name of its folder, so two models collide there in plain use. Fetched models and kernels are named by their repository or their source, and do not. Treating every server like a team's was rejected: a server of 0.7.0 that downloads a large model into that cache would then hold it in memory, against `scratch_bytes`.

**The fourth step** gives every server a team's view, since a hostile server of no team could still leave code for another. The two reasons against it were met separately.

| What sharing gave | Now |
|---|---|
| Kernels that last | Each folder for kernels that `HOME` has is a link into the server's `{cache_dir}`, which has a cap and a check for torn entries. That is made even if the runtime names none, and a launch goes on without it if it cannot be made |
| Downloads that last, and models that arrive later | The runtime lists the folder under `expose`. Otherwise a download counts against `scratch_bytes`, and fails there with an error |

Making the folder for every runtime would have put its writes in front of servers that compile nothing. Mounts in place of the links would follow a link that an earlier server had left in the folder. `{cache_dir}` is now kept apart by team too, or this step would have given teams something new to share.

The five faults above have tests on the new view. One of them did show again, as it had for teams all along: the folders above a fetched model belonged to root, so a server that gave up root could not write there. Where `~/.cache` was a link to another disk, no server could. Both are now private and writable.

**What remains.** Teams that use one runtime share the folders that it names, and its script's own folder.
