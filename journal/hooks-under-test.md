# Hooks under servers that others write

**Problem.** Attachments and reloads had been tested with servers that answer at once and fail cleanly. A second server was written from the manual alone. It could crash or block in a hook,
keep a refused file, wait for its group's other member, and write to its cache. A client compared its answers with the endpoints throughout. Each figure is one run on a local cluster.

| Case | Before | Cause | After |
|---|---|---|---|
| `on_attach` crashes the server, 3 replicas | 18 servers ended in 65 s, none was left, and the attachment stayed `attaching` | The controller looked for the step `loading` in the last report. A crashed replica is first reported as down, with its loads begun anew | 3 ended in 35 s, and `--wait` fails with the reason |
| It refuses, but keeps a file mapped | One replica ended every 10 s, for ever | The step was `unloading` | The same pauses apply |
| A server with one thread loads for 10 s, with `--replicas 1` | Not attached after 60 s | Its probe failed, so the attachment moved to a replica that then did the same | 10 s |
| A group's hooks wait for each other, with 8 adapters at once | The group was ended by a hook's timeout, and its replacement hung too | Each machine ran them in an order of its own | 1.4 s |
| A reloading roll, with `--replicas 1` | No endpoint in 13 of 98 looks | Only a stop waited for the handover | 0 of 122 |
| A fresh start of the old release after a reload | It found what the new release had built in its cache | The reloaded server kept the old release's folder | It gets a new folder |
| A crash with no catalog, while a reload is staged | No restart | Any order to reload ruled it out | Only a turn does |

Restores, healed cuts, preemption, parts, a prestart that moves and rot beneath an attachment showed no fault.

## Choices

**The agent names the load to blame.** It knows the order of the hooks, so it blames the first that is unfinished. To blame all that were ordered would pause hundreds of sound adapters along with the bad one.

**The scheduler gives a group one hook at a time.** That costs a commit and a report for each hook. An order that every agent follows would be quicker, but would have to survive skipped orders and failed fetches.
The first version let a load take the turn while its name was still to be unloaded. Seed 52 of the simulation found that.

**The keeper notes a reload beside the cache folder, before the hook.** So the note outlasts the agent. A copy of the folder before each reload would keep the old release's entries, at up to 10 GB on the path of a reload that takes a second.
Deleting the folder would make a crashed replica compile again. The price of the note is that a fresh start of the old release compiles once more.

## Releases that follow each other closely

Deltas of 256 MiB releases were reloaded 3 s apart, on a disk of 50 MB/s.

| Reload | First | Second | Third | Fourth |
|---|---|---|---|---|
| A roomy disk | 0.8 s | 2.3 | 2.3 | 2.6 |
| A flush gives the disk 0.25 s of work at a time, and not 136 MiB | 0.8 | 1.2 | 1.6 | 1.2 |
| That, on a disk that holds three releases | 0.8 | 1.1 | 14.5 | 0.8 |
| That, and a rebuild outlasts a first refusal of its room | 1.5 | 2.2 | 1.5 | 1.5 |
| The second row, with 700 MB of memory | 6.4 | 1.2 | 7.5 | 0.6 |

A fetch ends only when its write under way does, and the delta's stood behind the earlier release's flush.
The 14.5 s came with the first eviction. The rebuild was given up for a whole fetch, which the delta then took over. The bytes were there after one second, but then came two waits of about one read of the copy each,
before the mount and before the hook. The likely reason is that a resumed fetch leaves no proof in memory.
In the last row, memory cannot hold two private copies beside the new release's pages, so every other reload waits for the disk.
