# Charging the checks in the simulator

## The problem

The simulator answered every question about a last copy at once, and charged nothing for the read behind a launch. Meanwhile a live run of `mixed-lab` on 12 machines had a wait of 97 s against a floor of 7.4 s,
and with unused releases we fetched 3.3 times the baseline's bytes.

A fixed cost for each eviction would have been quick to add. We ran the agent's own `Custodian` on the controller's own orders instead, since the trouble was likely to lie between the two. It made the simulator about twice as slow, and GenAI takes eight minutes.

## Four circles

Simulated messages take no time, so a circle that wastes commits live stops the clock. The simulator now raises an error for that.

| Circle | Cause | Fix |
|---|---|---|
| A start left a machine that lacked room, and was moved back | That machine was "already fetching it". The other one's wait for room counted against its rate, so it seemed to need 66 s for a fetch of 7 | A fetch that waits for room attracts no start, and its clock begins when it has the room |
| A start went to and fro between two such machines | The fetch that it left became a spare, which no longer reported the lack | Only a fetch that has begun counts as having room |
| The same with the origin away | Each reported room that needs no origin, and then waited for the origin | A machine that a start has left for want of room draws none back for 10 s. That bounds every circle of this kind |
| An agent asked to give a copy up, and withdrew that when told to read the origin | The answer ranked the copy behind other victims | A copy that has been asked for keeps its rank |

The first arose on the very workload and seed that had the 97 s, whose longest simulated wait is then 8 or 16 s, by the policy's seed. That it was the cause is likely, but not shown: a second live run before the fix had a p99 of 16.5 s.

Two clusters that shared two cores showed something that the simulator cannot. Each proof keeps 16 ranges in flight, so several at once starved fetches at the origin, and starts waited for 120 s.
A proof now begins with one range, and has more in flight only while that slows none of them. Pausing it for fetches was rejected, since a start may come to wait for a read that began ahead of need. A fixed width of one would be 16 times slower from a far origin.

## Bytes

On 400 machines with `mixed-65-reads`, 55 of 95 TB were fetched ahead of bursts and never used. The forecast took the highest rate of any run of recent starts, so each chance cluster looked like a surge, and the fetches that it began ran on.

Cells are the mean wait in seconds and the bytes. "Lab" is `mixed-lab` for six of its days with six unused releases a day, as the mean of seeds 1 to 3. "400" is seed 1, with bursts of 4 to 60. Any change moves the lab's wait by up to a tenth.

| Change | Lab; GB | 400; TB |
|---|---|---|
| The baseline | 1.009; 3.4 | 7.75; 39 |
| Before | 0.390; 11.4 | 2.98; 90 |
| Alone: a used guess earns 0.5 in place of 1 | 0.399; 8.1 | |
| Alone: copies on disks count before any fetch | 0.357; 9.5 | |
| Alone: a horizon of 1.1 fetch times in place of 1.5 | 0.353; 9.5 | |
| Alone: a third of the overdraft | 0.354; 10.2 | |
| Alone: a cap of 5 starts a clump in place of 35 | 0.376; 11.3 | |
| Alone (A): a burst loads on any holder, with no rest | 0.382; 11.1 | 2.96; 93 |
| A, and earning 0.6 with a horizon of 1.1 | | 3.25; 68 |
| A, and the rate of the run that is least like chance (B) | 0.350; 10.2 | 2.91; 87 |
| B, a horizon of 1.1 with one standard deviation of the rate, and separate credit for bursts (C) | 0.324; 9.1 | 2.92; 81 |
| C with half a standard deviation | 0.325; 9.0 | 2.94; 74 |
| C, and copies on disks first | 0.319; 7.9 | 2.93; 81 |

Less credit alone saves bytes but starves real bursts, so the forecast came first. We kept the last row with 0.7 standard deviations, since half of one lagged behind a ramp that followed a lone start.

The guards in `tests/simulator` then chose two more figures, on their own seeds, so they are no independent evidence. With false bursts the bytes were 2.8 times the baseline's, and with unused releases 2.8 at a credit of 0.8 and 2.4 at 0.6. A used guess now earns 0.7.
The cap for each clump follows the size of a small fleet. It took one guard from 27 refusals to 23, against the baseline's 22, but over four seeds that difference is noise.
A large fleet can overdraw by more than it wastes in two days, so the published runs do not show what the lower credit costs in the long run.

## Bursts that arrive at once

On those 400 machines we waited 6.04 s, and the baseline 8.05. Of ours, 2.2 s are the server's own read, 2.3 s are bursts that fetch, 1.4 s are bursts that read a disk, and lone starts add 0.14 s.
Half of the baseline's wait would need nearly every burst to find its copies in memory or on idle disks, with no warning. A long tail in a copy's value, which was told the true sizes of the bursts, gave 5.76 s, so we left it out.
What is left to try is in the agent: reading part of a copy while fetching the rest.

## The ramp amid traffic

`ramp-amid-traffic` on 33 machines took 3.5 to 4.1 floors for three seeds of eight. That was the simulator, which noticed a slow machine only if a start arrived there beside a faster fetch. With the live rule the eight gave 1.08 to 1.55.
No policy changed for it, and it was not run live. With the final forecast, two of six new seeds took 1.73 and 2.43. In seed 2, a late start joined a guess on a slow machine that had not yet been found slow, and left it after 12 s.
Remembering slow links beyond one fan-out is the next thing to try.
