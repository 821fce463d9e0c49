# One model of room

**The problem.** The placer counted free and preemptible GPUs. Rolls, drains and broken groups counted free GPUs and their own. Where a replica needed some of each kind, both saw no room, and it waited for ever.

**The decision.** `Need.room_on` and `filters.with_gpus` say what a start could have on a machine. The placer, `Capacity.slots` and `Reserving` all use them, and rolls, groups and the shortening of drains ask `slots`. Merging those classes into one was not tried, since the placer needs sets of machines and a roll needs a count for one.

**Choosing losers.** Narrowing the machines by one preference after another cannot find the lowest highest loser, and does nothing for a group's choice of rack. So a need has a ceiling of priorities, and a binary search finds the lowest at which the replica fits. Starts that have to go anyway count under every ceiling. A wrong guess was that this would be enough for groups: a member then moved to its copy and doomed a second group, so moves have a ceiling too.

**Groups that wait.** Reserving on all machines or none let any lower priority take each machine as it came free. Reserving in part against everybody lets two groups block each other, and closes idle machines to equals for a group that may never fit. A partial reservation therefore holds only against lower priorities, which cannot form a circle.

**The oracle.** `tests/support/simulation/room.py` plays random writes, stops, quotas, drains, silences and failovers on two to six machines. At rest it tries every set of machines, and every set of stops within `max_unavailable`. It fails if anything waits or is refused beside a legal place, or if a loser's priority is higher than it need be. With the reported bugs fixed, 2 of the first 300 seeds still failed, and both were new bugs in rolls to groups. Seeds up to 1,750 then showed a third, twice. It takes recorded reservations as given, and has no disks and no other sites.
