# What stays open about copies, and why

**Problem.** Five admitted faults had no fix that did less harm than the fault, or none in reach. These verdicts come from reading the code, and nothing here was measured.

| Fault | Option | Verdict |
|---|---|---|
| The origin's file rots within ten minutes of its read, and the last copy goes | Read again at each eviction | [It cost 5.6 floors](stale-evidence.md), and the first bytes of a long read are minutes old at its end. The file can also rot a moment after the eviction, with the same result |
| A reboot loses a version in memory for which no disk has room | Refuse the start that takes its base's room | The base goes only once the version is confirmed elsewhere, so the reboot costs what an eviction would. If the origin loses it later, only stopping servers could make room |
| A copy goes for a start whose other victim then proves rotten at the origin | Keep marked copies until every read has ended | They would be given the custody that other machines shed meanwhile. They now [wait for the quick look](bugs/copies_are_evicted_for_a_start_that_fails.md), which finds every other loss |
| A publisher reads every team's weights at the own origin | Let a pass read only its team's versions | Not enough. A pass can list every hash, and save a version of its own that names them. A save would need proof that the team had each file, which a link in place cannot give. It was not built |
| An agent of 0.6.0 cannot gather a whole copy from parts while the origin is away | Have a newer agent gather it first | That is new code for a release that is on its way out. The start waits with a true reason |
