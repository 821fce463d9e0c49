# A restored catalog and the servers that went on

A restore takes the catalog back, and the machines stay where they are. Some recorded starts are gone, and some servers have no record.

## Two starts on one GPU

The fault suite saw this for about 20 ms after a restore. The agent never launched the second server, but the catalog and its events were wrong,
and at first we loosened the check instead of finding out why.

A machine's report reaches the leader by two ways. The report itself is relayed in batches. The controller that holds the agent also compares it with
the orders, and sends a command to adopt what they lack. Either can be first:

| First | What went wrong |
|---|---|
| The adoption | The server was booked beside the stale start that the same report would have ended |
| The report | The machine became usable, and a new start was placed on the unknown server's GPU before the adoption came |

| Option | Verdict |
|---|---|
| The leader adopts from the report, with no command | One way, so no race. But a new leader may hold an old report, and would bring back starts that have ended since. Only the agent's controller knows that report and orders are of one revision |
| An adoption ends whatever holds its GPUs | A late one, for a server that has exited since, would end a start that runs |
| An adoption that meets a rival is refused and sent again | After a restore that is the usual case, and a refusal makes the agent reconnect |
| Three local rules | Shipped |

1. The command carries the exits from its own report. An exit stays true however late it arrives, so one commit ends the stale start and books the server.
2. A start is placed only if the report that shows its pin shows no live server on its GPUs. Until then it is queued, and an adoption moves it.
3. So a placed rival can only mean that the adoption is late, and it is dropped.

Rule 2 costs nothing otherwise, since GPUs are handed out only after an exit is reported. `tests/simulation/scheduler/test_restore.py` runs the real agent
and scheduler through restores to random backups, with both ways delayed. 600 seeds pass. Of the 30 in CI, 7 fail without rule 2 and 4 without rule 3.
None fails without rule 1, because that agent reports again, so it has a test of its own.

## Replicas without their deployment

An adopted start had no `deployment`. With a day-old backup that is nearly every replica: routers that filter by deployment found none, and the
deployment could not refill, because its own servers held the GPUs. The fault suite hid this by stopping such starts as strays.

| Option | Verdict |
|---|---|
| Tell the operator to stop them | An outage, although every server runs |
| Hand them back to the deployment | It would at once scale down to the backup's count, and roll back to its version |
| Hand them back, and mark each as not to be stopped | A machine that returns after the operator has repeated the setting would keep a surplus |
| Hand them back, and mark the deployment until it is next set | Shipped. The doubt is about the setting, so that is where the mark belongs |

An autoscaler's next call ends the doubt. Without one, a deployment may stay above its count or halfway through a roll, and its `reason` says so.

## Versions

Seed 405 (`--hosts --disasters`, etcd 3.5.30) gave five `version_lost`. A version was published, retired and purged between the backup and the restore.
Recovery passed over claims whose bytes were purged, so a name that had been saved became unknown, although the origin still refused other bytes for it.
Such a version now comes back as purged. One that is in the backup and was purged since is left alone: its only sign is a missing hold, and a bucket that had lost
its holds would retire every version for good.

Nothing in a backup says which cluster it is from, and another cluster's could give a name other bytes. An id would miss the backups that exist, and would refuse
a restore into a cluster made afresh on the same origin. So a restore compares versions instead, with the catalog or else with the origin.

## Fault runs

170 s each, with `--disasters` and the strict check on GPUs, three side by side on 11 cores. Seeds 401 and 402 are in [safe-rejoin.md](safe-rejoin.md).

| Seed | Commit | etcd | Faults | Starts | Restores, losses accepted | Violations |
|---|---|---|---|---|---|---|
| 404, five kinds | baa1fa0 | 3.4.16 | 84 | 3,372 | 4, 4 | 0 |
| 405, `--hosts` | baa1fa0 | 3.5.30 | 112 | 4,131 | 1, 4 | **5**, above |
| 406, three kinds | baa1fa0 | 3.5.16 | 90 | 5,014 | 2, 2 | 0 |
| 405 again | b1d4aab | 3.5.30 | 109 | 3,732 | 1, 4 | 0 |
| 407, five kinds | b1d4aab | 3.5.30 | 110 | 3,870 | 5, 1 | 0 |
| 408, `--hosts --controllers 5`, five kinds | b1d4aab | 3.4.16 | 94 | 3,608 | 1, 6 | 0 |

A seed does not fix when a purge falls, so the second run of 405 need not have met the case. `tests/system/catalog/test_commands.py` always does.
