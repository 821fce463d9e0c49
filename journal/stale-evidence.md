# Evidence that bytes are elsewhere, and what counts as a copy

## The problem

Independent tests lost versions in two ways. The evidence on which a last copy went was stale: one unread custodian, a look of 19 s, or a read that counted for hours.
And each part of the code had its own idea of a copy, so that write-backs, copies in memory, deltas and timed-out machines were each missed somewhere.

`Inventory` now answers both questions, with `held`, `latent` and `outlasts_reboot`. In the agent, `DiskUsage.at_stake` names every version that an eviction would touch.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| One or two custodians | A custodian reads before each eviction | It is 0.6.0's wait again for every rare version |
| | A look at the origin, and that read only if the look fails or takes 2 s | Chosen. It finds every lost or shortened file |
| Three custodians, here or in another site | Check all the same | Rejected. Rot in all three and at the origin shows only to a whole read in front of the eviction, so those four faults together still lose a version |
| A slow look | Count its age from its beginning, and no more | A look of 19 s would never count, so a far site could never evict that version |
| | End it with a pass by listings and 256 requests at once | Chosen. With 500 files and a round trip of 300 ms, a start that needed the room ran after 92 s, which includes the whole read (one run on a loaded host) |
| An old read | Read again at each eviction | It cost 5.6 floors in 0.6.0 |
| | Ten times the read's length, and ten minutes at most | Chosen. It narrows the window and cannot close it |
| Leaving memory | Confirm it like an eviction | A whole read of the origin for each release, with the next waiting for its memory |
| | Leave freely, and check when the base or a delta goes | Chosen. It needs no record, so it outlasts a restart. That check is only a look, or one base would cost 16 whole reads |
| A base that a start needs | Write the version first | There is no room just then. It is confirmed elsewhere, and written once room is free |
| A silent machine's unreported fetches | Commit each fetch | A commit for each, and still a gap before it |
| | Look for every version that no staying machine has | Chosen. It costs only when such a machine is forgotten |

## What it costs

These are simulated mean waits in seconds, for the "small disks" traffic of `test_regression.py`. They were taken before the last change below.

| Seed | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Before | 2.69 | 4.14 | 3.96 | 3.75 |
| After | 3.01 | 4.17 | 3.68 | 3.50 |

So the cost is within the spread of seeds. Bursts onto sole copies were not measured. They should be slower, since a read ahead of need keeps a copy ready for a tenth as long or less.

## What failed

- At first a copy that needs a look did not count as plain room, so placement took it for a last copy. On seed 1 that cost standing warming its gain. Seeds 2 to 4 showed no such gain even before, so that test rests on one seed.
- A kept release that waited for its check after a reboot reported a lack of room, and the leader called its fetch off. It now reports that it is waiting.
