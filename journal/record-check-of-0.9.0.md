# An independent record of 0.9.0 under faults

## The problem

The fault suite and the simulations were written along with the code that they judge. Mirrors, standbys, the reserve, throttling and purges without an absent site are new in
this release, and the recorder that had judged 0.7.0 and 0.8.0 from outside knew none of them. So a model that wrote none of the product listed the promises, extended that recorder and its checker, and explained
every report. All of this entry is model-made. The recorder is not in the repository, and its checker imports nothing of the product.

## A run

A run loads a lab for 150 to 200 s. The lab has one site of three controllers and six machines, or three sites that are 40 ms apart, mostly of one controller and two or three machines. Each disk holds 16 MB.
Clients use raw HTTP, hedge and replay their writes, and record every call, event and endpoint. Servers hash their copies and lock a file for each GPU.
The load has starts, six deployments with rolls, canaries, reloads and attachments, groups, deltas, racing publishes, purges, `retain`, quotas, tokens and drains.
Nodes and sites are killed, crashed, paused and cut off in either direction, and get full, empty or old disks and flipped bytes. Catalogs are restored. These parts are new:

| Part | What it does |
|---|---|
| Stores | The origin and the mirror in turn go away, rot, lose or shorten twelve files, or are emptied. The recorder hashes both stores every 1.5 s. `verify` stands in for the scrub, which takes no version under an hour old |
| Promotion | It is asked for while the origin answers, and again once that is killed or frozen. The old origin usually comes back. Other bytes are published under saved and purged names throughout |
| Sole copies | Up to 60 further versions fill the disks with one copy each. Every store then loses a file of one, and the disks are watched until it is mended |
| Throttling | A store serves 15 to 120 requests a second for each site, and answers the rest with `503 SlowDown` |
| Standbys | Every deployment has one or two, and its count changes every 4 to 20 s |
| Absences | One site is cut off for about 36 s. The others retire, purge and retain versions that it runs, has run, asks for as the cut begins, or has never named. It asks for those too |
| Upgrade | 0.8.0 makes the cluster, and the Python client of 0.8.0 makes 16 kinds of call throughout. Nodes are upgraded one by one between the faults, and standbys are set afterwards |
| The end | Every version that is not one of a purged series must start on the right bytes. Each store must have every saved version, and no purged one |

## The promises

The numbers are those of [the promises](../docs/concepts/promises.md), whose first four sections are the brief's four. A promise that is judged is judged only for what the load does.

| Promises | Judged | Not judged |
|---|---|---|
| 1. A server runs only on a pinned, verified copy | 1.1 to 1.7 | Rot beneath the page cache, and containers |
| 2. A saved version never changes | 2.1 to 2.5, and the purges of 2.6 | The three custodians of 2.6, and 2.7 |
| 3. Decisions last and never conflict | 3.1 to 3.10 | Clones, lost unsynced writes and the largest request |
| 4. Nothing hangs silently | 4.1 to 4.3, 4.5 to 4.7, 4.9 and 4.11 | 4.4, 4.8 and most of 4.10 |
| 5. Deployments and routers | 5.1, the drains of 5.3, the limits of 5.4, and a canary's size in 5.5 | 5.2, `min_ready_s`, and a rollback's target |
| 5.6 to 5.10. Standbys | None is among the endpoints, lacks a reason, skips its drain, shares a GPU or is launched again. None is activated on an old release, a cordoned machine or beyond a quota. No start is refused or waits 15 s for one | That one commit activates it, the sharing of idle GPUs, and 5.9 beyond the drains. That none sends a start to another site was tried once |
| 6. Groups, attachments and reloads | 6.1 to 6.4 | A keeper that dies in a hook |
| 7. Deltas | 7.1, and 7.2 through the bases' hashes | |
| 8. Preemption and teams | 8.1 to 8.3 | That a winner's copy was pinned first |
| 9. An operator's commands | The upgrade of 9.1, 9.4, the shared files of 9.6, 9.7, and parts of 9.2, 9.3 and 9.8 | Replacing controllers, `accept-loss`, takeovers, drills and `forget` |
| 10. Pods | | All |
| 11. Sites | 11.2 and 11.5, and parts of 11.1, 11.4 and 11.6 | 11.3 and guests |
| [Mirrors](../docs/concepts/mirrors.md) | No start fails or stands still while one store has its version. Known damage is mended within a minute. An emptied store is named within a minute and filled. `mirrored` is true, `only_in` holds, no needed file is deleted, and a purge clears both stores | The scrub, `mirror add` and `remove`, `--first-in`, `--replicated`, buckets, passes, and the time of a publish |
| [Promotion](../docs/runbooks/promote-a-mirror.md) | It is refused while the origin answers, and needs no force afterwards. No name gets other bytes, and nothing retired, purged or revoked comes back | A lost catalog, and a cut-off site that still reaches the old origin |
| [Last copies](../docs/concepts/last-copies.md) | None goes from 10 s after the stores have lost or shortened a file, or after the only store that has it has rotted | The reserve's size, stores that check themselves, and `drain --wait` |
| [Absent sites](../docs/concepts/shared-versions.md#while-a-site-is-away) and [`retain`](../docs/guides/removing-versions.md) | An absent site blocks the removal of what it has, and of nothing else. It starts nothing that was retired without it. A rule keeps its last tags | The end of a mark, and a store that is set back |
| [Throttling](../docs/guides/origin.md#throttling) | It fails no start and no publish | The bytes that a fetch reads |

The brief's scale and the bytes that a burst takes from the origin are outside this record.

## The checker

The checker caught each of 38 new planted violations, and the 32 earlier ones. The new ones cover every new rule, and four show that its new excuses reach no further than they should.
It had reported two documented behaviours of 0.8.0, and now excuses each under these conditions only:

- **A purged copy stays** if a rule purged it within the hour, and it is the nearest base on that disk of an unpurged version in that machine's memory.
- **`ended_before_restore`** is accepted for a start that was live in that restore's backup, if its server, or that of the rank that it names, had gone.

These corrections were made after it had seen data, each for a mistake of its own:

- A refused purge repeats its refusal when it is replayed under its key.
- A restore may lose a start that was still queued in the backup, and it forgets when a server last reloaded.
- A deployment keeps the quota of a lost replica. The manual did not say so, and now does.
- It took a replica's time on an old release for time on the one that it had just reloaded. So it reported two activations in seed 304, when the new release had served for 0.7 s of the 3 s that prove it. Its planted violations of that rule were caught again afterwards.
- It first demanded that a rule purge within 20 s, and that an emptied store be full within a minute. Neither is promised. It now demands that the rule shows the tag as due and has had a turn within 90 s, and that the filling never stands still for a minute.

## The runs

Each seed was run once, and none was dropped. The host had 32 cores and a load of 20 to 130 from other work, and over 900 as seeds 212 and 213 began. *Faults* are those of nodes and sites, with restores.
*Files* were rotted, shortened or deleted in one store, and *losses* are files that every store lost.

| Seed | Commit | Sites | What it had | Calls | Starts | Faults | Files | Losses | Activations |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `7cbd4946` | 1 | The old load for 60 s, with no fault | 2,096 | 240 | 0 | 0 | 0 | 0 |
| 201 | `7cbd4946` | 1 | Stores and a promotion, with no other fault | 3,936 | 475 | 6 | 109 | 0 | 18 |
| 202 | `7cbd4946` | 3 | A mirror, throttling and 3 absences, with no other fault | 9,434 | 678 | 3 | 0 | 11 | 24 |
| 203 | `7cbd4946` | 1 | An upgrade, with 9,070 calls of the old client | 15,125 | 1,551 | 34 | 0 | 0 | 7 |
| 204 | `7cbd4946` | 1 | Stores and a promotion | 5,684 | 708 | 27 | 36 | 5 | 15 |
| 205 | `7cbd4946` | 3 | Stores, a promotion and 2 absences | 6,971 | 578 | 25 | 122 | 4 | 27 |
| 206 | `7cbd4946` | 1 | No mirror, throttling and 2 restores | 4,594 | 750 | 27 | 0 | 9 | 8 |
| 207 | `7cbd4946` | 3 | An upgrade, with 1,950 calls of the old client, and 4 absences | 12,788 | 879 | 35 | 0 | 0 | 26 |
| 208 | `7cbd4946` | 1 | Stores, a promotion and 2 restores | 5,634 | 727 | 37 | 48 | 6 | 15 |
| 209 | `7cbd4946` | 3 | Stores and 2 restores | 7,635 | 695 | 32 | 133 | 7 | 28 |
| 210 | `1d2d09b2` | 3 | Stores, a promotion, 3 absences and a restore | 9,224 | 693 | 24 | 24 | 5 | 26 |
| 211 | `1d2d09b2` | 3 | No mirror, throttling and 3 absences | 10,469 | 781 | 18 | 0 | 8 | 27 |
| 212 | `2114e540` | 3 | Three controllers in each, stores, a promotion and 3 absences | 8,169 | 602 | 32 | 122 | 8 | 42 |
| 213 | `2114e540` | 1 | No mirror, disks of 12 MB, throttling and a restore | 6,090 | 732 | 41 | 0 | 14 | 13 |
| 214 | `308bcfff` | 1 | Stores and a promotion, at twice the rate of starts | 6,445 | 876 | 32 | 136 | 8 | 15 |
| 215 | `308bcfff` | 3 | No mirror, throttling, 2 absences and 3 restores | 8,956 | 772 | 28 | 0 | 3 | 49 |
| 216 | `308bcfff` | 3 | Stores, 3 absences and 3 restores | 8,521 | 765 | 26 | 109 | 6 | 53 |
| 217 | `308bcfff` | 1 | Stores and 2 restores. A third was refused on a full disk | 6,477 | 649 | 30 | 323 | 6 | 7 |
| 218 | `f01094b3` | 1 | Stores and a promotion | 5,062 | 862 | 28 | 196 | 12 | 7 |
| 219 | `f01094b3` | 1 | An upgrade on full disks, with 3,151 calls of the old client. That client refused to restore the newer backup | 8,926 | 1,060 | 33 | 0 | 4 | 5 |
| 220 | `53c062a6` | 3 | Stores, a promotion and 2 restores. It never reached its end | 18,811 | 649 | 27 | 139 | 13 | 45 |
| 221 | `0cb66802` | 3 | No mirror, throttling, 3 absences and 3 restores | 10,582 | 781 | 29 | 0 | 3 | 43 |
| 222 | `0cb66802` | 1 | Stores and a promotion | 4,920 | 721 | 31 | 181 | 9 | 10 |
| 301 | `f8e982b3` | 3 | Stores, a promotion, 3 absences and a restore | 9,405 | 802 | 24 | 109 | 3 | 52 |
| 302 | `f8e982b3` | 1 | Stores, a promotion and a restore | 5,723 | 806 | 35 | 193 | 10 | 22 |
| 303 | `f8e982b3` | 1 | An upgrade on full disks, with 3,214 calls of the old client | 9,375 | 1,055 | 36 | 0 | 4 | 10 |
| 304 | `f8e982b3` | 3 | No mirror, throttling, 3 absences and 2 restores | 9,173 | 725 | 31 | 0 | 6 | 39 |
| All | | | 27 runs | 220,225 | 20,612 | 731 | 1,980 | 164 | 633 |

Seeds 301 to 304 ran on the frozen source. No record covers a later change, such as `15f96a4d`, which concerns an adapter's trial.

In no run did a server read wrong bytes that the recorder had not flipped under it, a GPU go to two servers, or a last copy go. No start failed for the stores' sake while one of them had its version.
Every version started at the end, in each run that got so far.

## The reports

These are all that remain with the corrected checker.

### Faults of the product

| Seeds | Report | Explanation |
|---|---|---|
| 203, 205, 207 | A purged copy stays | A release in memory leased any older copy that had the same small file, so a start could also fail with `no_disk_space`. 0.8.0 did not. [Fixed](bugs/small_twin_ties_down_another_copy.md) in `8e64c3b0`. The narrow excuse found it, and one for any version in memory would have hidden it |
| 207 | An absent site blocks a tag that it never had | No site applied a rule while the one that had set it was away. Reading had found this first. [Fixed](bugs/rule_stops_while_its_site_is_away.md) in `a8c867e3` |
| 215 | A sound release is halted, with `unknown_version` | A site was restored before its import had left a note at the throttled origin. It adopted the servers, but never imported their version again, and so replaced none. 0.8.0 recovered. [Fixed](bugs/restore_forgets_a_late_import.md) in `16534e78` |
| 202, 206, 209, 211, 212, 220 | A repaired version is shown as damaged | A site did not hear of another's repair, and a restore brought the flag back, until the audit next came to that version. That took up to 70 s here, and could take hours in a large site. Starts succeeded meanwhile. [Fixed](bugs/repair_in_another_site_is_unheard.md) in `5efd3b18`, after which the script saw 9 s |
| 301, 304 | The same, after that fix | The flag lagged for at least 12 s while the origin was frozen, and for 30 to 39 s in a run in which the origin was also killed. No time is promised for that |
| 206 | Two groups are `lost` without cause | A drain rightly stopped them just after a restore, when one member had yet to be adopted. The reason said that its server "was not found", although it ran. [Reworded](bugs/stopped_group_is_called_not_found.md) |
| 220 | A site refuses every call, and never recovers | Its only controller restarted while the origin was gone, and so never heard of the promotion. The runbook had said that controllers follow by themselves. **It is not fixed.** Giving it the new origin's URL and restarting it works, and [the runbook](../docs/runbooks/promote-a-mirror.md) now says so. The SIGTERMs in that record came from ending the run |
| 221 | A call gets 500 | A start of `--anywhere` waited through a restore that took its imported version away, and then looked that up. Nothing was started. Fixed in `359792df`, which was read but not tried |

The first four fixes were each checked with a script that had failed before.

### Documented behaviour

| Seeds | Report | Explanation |
|---|---|---|
| 204 | A mirror keeps a file of a purged version | The mirror was frozen during the publish, and took in the abandoned upload when it woke. Such uploads [stay in a mirror](../docs/concepts/mirrors.md#purging) |
| 207, 303 | The old client got an error | It asked for logs, once of a start that the load had stopped before its launch, and once from an agent that was being upgraded. Both errors were true |
| 208, 213, 217 | A start's GPUs changed | A group that is adopted after a restore is first shown with a member that has no GPUs. Promise 9.2 allows that |
| 210 | A dead server is `running` for 16 s | The site's only controller was cut off from its machines. Promise 4.9 needs a healthy catalog |
| 211 | A purged copy stays | Its machine was off at the purge, and its site then cut off. It was deleted 3 s after the recorder had looked, and 31 s after the cut |
| 212 | A promotion needed force | A publish had claimed its name just as the origin froze, so the mirror did lack that record. The publish succeeded after the promotion |
| 213, 218, 219, 303, 304 | A group got SIGTERM while `unconfirmed` | A member's machine came back rebooted, or with an empty or old disk, so the group could not have served |
| 213, 215, 216, 217, 302 | After a restore, starts that had ended or were adopted since the backup end again, or differently. One key is forgotten | Promise 9.2 gives these up. In 213 and 302 the reason was an agent's restart, which had happened. In 217 it was `server_exited` for servers that had been told to stop a second before |
| 215, 216 | A read shows an earlier attempt | A start of `--anywhere` moved just as it was stopped. The site that was asked [keeps the machine of that moment](../docs/concepts/anywhere.md#starting-anywhere), while `explain` comes from the other site and showed the later attempt. The manual says so only of a cut, and promise 3.2 names no such exception |
| 215 | The origin keeps a purged version | Its purge got only 503 or no answer, and the recorder did not repeat it |
| 218 | The promoted mirror lacks a file, and says so | The recorder had rotted it while the mirror was cut off, and a promotion reads no bytes. The damage was found before the last copy could go, that version got three copies, and it started |

### The host

| Seeds | Report | Explanation |
|---|---|---|
| 205 | One answer took 10.8 s, and a router used an attachment that had just changed | The load was over 100. The recorder itself stood still for 9 s of that call, and read that event in a run of stalls of up to 2.5 s |
| 211 | Two launches failed | Other work had used up the host's threads. Both reasons say so, and the recorder failed to start a thread in the same second |

## Orders that were tried singly

Reading where two features meet gave these, and each behaved as the manual says.

- A site that is full of standbys keeps a start of `--anywhere`, and takes one from a full site.
- An attachment, `warm --keep`, a reload and a `pin` each get the disk room of a standby.
- A last copy stays when a mirror with a rotten file of it is promoted. With the origin rotten and the mirror frozen, the origin is mended from the holder before that copy goes.
- A site is cut off, a version is purged without it, the mirror is promoted, and the old origin returns. That site comes back while the others are frozen. It refuses the purged version, and starts one that was saved since.
- Two sites of 0.8.0 are upgraded, get a mirror, and promote it. Every version starts in both, and retired and purged ones stay so. A client of 0.8.0 that uploads to the returning old origin saves nothing.

## What was slow

- A store is filled one version at a time. With 40 ms to the stores and on a loaded host, about 60 small versions took 70 to 150 s amid other faults.
- While a site is away, a turn of `retain` took 4 to 6 s, and its rest nine times that. So tags went about 50 s after they were due.
