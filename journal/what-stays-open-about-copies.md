# What stays open about copies, and why

**Problem.** Some admitted faults had no fix that did less harm than the fault, or none in reach. These verdicts come from reading the code, and nothing here was measured.

| Fault | Option | Verdict |
|---|---|---|
| The origin's file rots within ten minutes of its read, and the last copy goes | Read again at each eviction | [It cost 5.6 floors](stale-evidence.md), and the first bytes of a long read are minutes old at its end. The file can also rot a moment after the eviction, with the same result |
| A publisher reads every team's weights at the own origin | Let a pass read only its team's versions | Not enough. A pass can list every hash, and save a version of its own that names them. A save would need proof that the team had each file, which a link in place cannot give. [Keeping the hashes secret](what-a-pass-may-read.md) closed it later |

Three more stood here, and were fixed later: [the version in memory](bugs/served_version_in_memory_stays_off_a_full_disk.md), [the eviction in vain](bugs/copy_is_evicted_before_rot_is_found.md) and [the old agent](bugs/old_agent_cannot_assemble_parts.md).
