# No eviction rests on a look

**Problem.** A look shows that the origin's files are there, and not that they are right. It was enough [beside another custodian](bugs/eviction_trusts_a_rotten_custodian.md) and [for a base and its deltas](bugs/base_and_delta_go_with_no_check_for_rot.md). Both lost a version to rot that one read would have found.

| Option | Verdict |
|---|---|
| A custodian reads before each such eviction | It makes every rare version wait for a disk, even at a provider whose look is already a proof |
| The origin's proof alone | A burst would share the origin with the hashing of its own victims |
| Read ahead, and let that count for a while | It is the stale evidence that [was removed](reserve.md) |
| **Ask for the proof, and after half a second for a custodian's read too** | Chosen. Whichever ends first counts, and a download gives way to fetches meanwhile |

So there are two kinds of evidence left, and one rule for all copies that three custodians do not cover. A look only renews a proof while the other victims of the same eviction are checked.

A copy with one or two custodians still goes before a last copy. It keeps that place while it is being read, or a machine would begin a read of each such victim in turn.

**Cost.** Nothing at a store that checks itself, or with two that have been hashed. Elsewhere such an eviction takes one read of the victim, which the reserve and the head start hide as they do for a last copy. A base waits for the proof of each of up to 16 releases.

A burst on a small fleet loses most, since nearly every version loses a custodian at once. These are simulated p99 waits in floors on 22 machines, at an own origin that hashes only as fast as it sends.

| | `preempting-burst`, seeds 1, 5 and 6 | `standard-burst`, seeds 5 and 6 |
|---|---|---|
| The origin needs no read | 1.03, 1.03, 1.03 | 1.03, 1.03 |
| **Chosen** | 1.60, 1.58, 1.49 | 1.36, 1.19 |
| A custodian is asked at once | 1.57, 1.58, 1.50 | 1.37, 1.28 |
| It is asked after 2 s | 1.57, 1.56, 1.49 | 1.40, 1.19 |
| The origin's hash is a thousand times slower, which leaves the custodians | 21.7, 1.87, 1.95 | |

The last row is why the own origin's hash does not give way. The burst of 300 stays within its limit of 1.15. What would hide the rest is a head start that grows as each victim passes, which was not built, since no victim may go until all have passed.
