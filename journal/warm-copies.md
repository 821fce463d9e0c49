# A smaller planner, built around warm copies

## The problem
On two of Alibaba's production traces, 0.3.0's whole wait was 1.14 to 1.17 times the Kubernetes-like rival's on GenAI, and its avoidable wait
1.19 to 1.28 times on ServeGen. It avoided fetches well, but a disk is hardly faster than a link, and our re-read comes before the server's own.
The planner also had 89 constants, most of which no test noticed, and had been tuned on one synthetic generator.

All figures are simulated unless marked live. The "avoidable wait" is the mean wait less the server's own read from memory, and includes 0.04 s
for the launch. Tuning used seed 1, often cut to its first day or two, so compare figures only within a row. One run each.

## The design
A throwaway simulator of ten rules had cut ServeGen's avoidable wait to a twelfth of the rival's. We began from its rules: demand with three decays,
one value for a copy that falls with the cube of the slots beside the version's other copies, placement that counts the copies that a start strands,
loading in the background, and credit in place of a shadow fleet. We left out its two rules that need other agents: reading and fetching one copy
at once, and writing a warmed copy only once it is used. We kept 0.3.0's spares and its forecast of a burst's rate, which that simulator lacked.

Deleted: the shadow fleet, the reserve and its tiers, the histograms of wave, launch and burst sizes, sweeps, and eviction from disk by value.
One notion, the warm copy, covers both regimes: memory where reads take time, and the disk where they do not.

The throwaway scanned every machine for each decision. The planner keeps each version's slots up to date as GPUs change hands, looks only at
versions that lost slots and machines that came free, and compares four machines of each kind.

## What was tried
| Question | Options and results | Chosen |
|---|---|---|
| How far may a burst overdraw? | By copies of its own size only: fetch wait 1.00 s on `mixed-65`, since large models' debts shut out small ones, and late fetches were then wasted. At least 1% of the disks: 0.23 s, for the same bytes | The second |
| How is credit shared in the background? | One threshold: 0.178 s on ServeGen with 400 GB, and 0.199 s with a lower price, as trifles used up the credit. An overdraft that grows with value: 0.151 s | The second |
| Which guesses are refunded? | All that are used: up to 2.8 times the rival's bytes on small disks, and 4.4 where disks hold nearly everything. Warming caused or replaced fetches, and earned by it. None that evicted a copy in demand or that a disk could have served: 2.1 to 2.5 times, with waits no more than 21% longer | The second |
| Which machine gets a background copy? | The emptiest 0.178 s; any 0.177; the fullest 0.190; no idle one 0.209; the one with the least valuable neighbours 0.169 | The emptiest |
| How many machines are compared? | 4: 0.136 s; 10: 0.145 s | 4 |
| What does a guess evict? | The least started for each copy: 0.145 s. Warm copies last, by value: 0.136 s | The second |
| Remember each version's burst sizes? | 0.270 s against 0.277 s on `mixed-65`; 5.02 s against 4.80 s on `at-once-65-reads` | No |
| Learn the chance of a start from a table of features (throwaway simulator) | 6% less avoidable wait on GenAI, and nothing on ServeGen or mixed traffic | No: under a tenth |
| Let running servers' copies leave memory (throwaway) | Between 7% better and 3% worse | No |
| Skip loads of trifling value | A floor of 0.01 on what is displaced. 0.1 made no difference to the wait. With none, the simulator spent minutes on loads | 0.01 |
| The cost of breaking up an idle machine, on GenAI | One fetch over the idle machines: 0.46 points more refusals than the rival. Three: 0.22. Eight: 0.02, but 3% more wait. On 2,000 machines at 80% load, three gave 0.33 points more, and a cost that follows the share of idle machines 0.07 | Three, or that share |
| Cap on fetching ahead | 0.3.0 trusted a burst to grow 15-fold, and fetched 2.5 times the bytes for four steps of 75. Counting 60% of the starts so far, and a number for each clump of requests, serves steps and ramps alike. On `mixed-65`, 15 a clump gave 0.219 s and 35 gave 0.184 s. More patience gave 0.164 s, but took steady lone starts for bursts and moved up to a quarter more bytes. A longer horizon ran out of credit: 0.461 s | The second, with 35 |

## Wrong guesses
- We expected a lower price to close the gap to the throwaway on ServeGen. At 0.4 it moved a fifth more bytes and gained nothing. Part of the gap is
  that the throwaway keeps a copy in memory after its disk has evicted it, which no agent can do.
- We expected a tighter budget to cost wait and save bytes. For bursts it cost wait and saved nothing.
- We expected the share of bytes to stay near 1.7 times the rival's. Where disks hold nearly everything, the rival fetches so little that the
  overdraft alone is a large part of it: 2.5 times, over seven simulated hours of 40 machines.

## Each small lever by itself
Release 0.4.0 had about as many lines as 0.3.0, so each of its rules was turned off in turn. Cells are the avoidable wait without the rule, over the wait with it.
These are single runs of seed 1: ServeGen for five days with disks of 400 GB, GenAI for a day and a half with 3.8 TB, and `mixed-65-reads` for 1.2 days.
Any change at all moves ServeGen by up to 6% and GenAI by up to 2%, because a few events make much of the wait.

| Rule | ServeGen | GenAI | Mixed | Verdict |
|---|---|---|---|---|
| Count the copies that a start strands | 1.16 | 1.02 | | Kept, and doubled |
| Try unmet fetches again | 1.14 | 1.00 | | Kept |
| A fetch costs more than its time | 1.11 | 1.00, for 14% more bytes | | Kept, and raised to 40% |
| A value that falls less steeply in a wave | 1.07 | 1.00 | 1.07 | Kept: it is one term, and takes 4% off the whole wait of bursts on 40 machines |
| Wanted twice before a background fetch | 1.07 | 0.98 | | Kept, or a lone cold start would fetch two copies |
| No refund for a wasteful guess | 0.99 | 0.99 | | Kept for its bytes on small disks (above) |
| Copies that are about to leave count as gone | 1.03 | 1.03 | 1.00 | Deleted |
| An overdraft that grows with value | 1.01 | 1.02 | | Deleted |
| Evict warm copies last from a disk | | | | Deleted: within 2% on four small fleets, four seeds each |
| Group arriving copies by their nominal time | | | | Deleted, without a run of its own. A start joins the fetch with the least time left |
| Load onto a machine that has come free | 1.00 | 1.02 | | See below |
| A copy without free GPUs beside it is worth a tenth | 1.01 | 1.02 | | See below |
| The end of a version's last replica counts as demand (new) | | 1.03 to 1.06 | | See below |

The last three each gain under a tenth, and we had meant to delete the first two. But the small losses add up: with those two and the first two deleted rules gone, GenAI waited 6 to 8% longer,
which would have put it over its target of 0.75. They take about 20 lines together, and stay for that reason.

Tried and not kept, each within the noise: comparing 8 or 12 machines; a margin of 1.1 or 2.5; less weight on the last minute; more or less on the last day; the square in place of the cube.

Five limits of the seeded guards in `tests/simulator` were loosened along with this work. That was not only the luck of their one seed: on those fleets the planner has become a little worse.
Each release ran on its own simulator, in which the rival's waits are the same. Cells are ours over the rival's.

| Guard | 0.4.0 | Now | Limit before, and now |
|---|---|---|---|
| Wait on small disks, mean of seeds 1 to 6 | 0.70 | 0.73 | 0.78, 0.81 |
| Bytes on small disks, the same | 0.97 | 1.04 | 1.05, 1.25 |
| Wait in bursts, the same | 0.61 | 0.63 | 0.67, 0.71 |
| Wait without `standing` over the wait with it, the same | 1.08 | 1.07 | 1.08, 1.05 |
| Bytes of the most misled lab fleet, one seed | 2.44 | 2.69 | 2.5, 2.75 |

| Counted alike, without the baseline | 0.3.0 | Now |
|---|---|---|
| Lines | 2,634 | 2,615 |
| Lines of code, without blanks, comments and docstrings | 2,066 | 1,932 |
| Named numeric constants | 87 | 43 |
| Other numbers in the code, except 0 and 1 | 40 | 40 |

About 450 of today's lines do what 0.3.0 did not: aligned GPUs, spreading replicas, holding machines back, further versions and last copies.

## Refusals
At 80% load we refused up to 0.39 points more than the rival. Fetching ahead went to the emptiest machines, so a burst of small replicas broke up idle machines while gaps stayed open elsewhere.
It now takes partly used machines first while under 14% are idle. On `mixed-80` the extra refusals fell from 0.24 to 0.12 points, and the fetch wait from 0.487 to 0.444 s, for 3% more bytes.
On GenAI, breaking up an idle machine at a cost of 3, 5 or 8 fetches over their number gave 0.27, 0.25 and 0.10 points. The last waited 4% longer, so we took 5.

## What was given up
The fetch wait on `mixed-65` and `mixed-80` is not reliably 10 and 5 times below the rival's. Those workloads have no reads, so their whole wait is the fetch wait, and nothing is gained there in return.
0.3.0 got there with standing copies for bursts, placed by histograms and kept by a reserve, for 2.3 times the rival's bytes. The limit is now 2.

| Tried | Fetch wait, s |
|---|---|
| `mixed-65`, seed 1, rival 1.305. A used guess earns 0.6; 0.7, with the rules of 0.4.0; **1 if it was ahead of a burst** | 0.212 with 898 fetches denied; 0.112 with 390; 0.137 with none |
| `mixed-80`, seed 2, rival 3.43. Credit of 0.7; 1 for everything, for 14% more bytes | 1.23; 1.27 |
| The same with a forecast cap twice as high | 1.19 |
| The same with a long tail in a copy's value, so that idle machines with useful disks are spared: none; light; heavy | 1.28; 1.33; 1.51, through refusals |

So running out of credit was one cause, and is gone. It has a price where forecasts mislead: on 64 machines with six unused releases a day, we move 2.7 times the rival's bytes, where 0.4.0 moved 2.4.
On seed 2 about 40% of what is left is refusals, which the rival has too and which count as a fetch. The rest is the first fetch time of large bursts, which only copies made beforehand can serve.

## Whether the simulator agrees
With 0.4.0 it was 15 to 33% below live runs of `capped-disks`. Sorting the live starts by where their copy was showed why. One in nine of those whose copy was in memory waited up to 2 s, whatever its size.
A background load that was called off left its reads booked on the disk's rate limit, and the pin's check of its small files queued behind them. That was a fault of the agent, and is mended.

The simulator also left out four things, and now has them: a load that is called off finishes the reads under way; a fetch takes its memory when it begins, so the copies that it displaces are gone sooner;
a copy larger than the memory is read for every start; and the lab's server takes time to checksum its files. The second costs GenAI about 3% of its avoidable wait.

Two differences remain. A warm start takes about 0.1 s live on a shared host, against the 0.04 s that is charged. And fetches from a peer take about a quarter longer live, probably because the model gives every source a free link.

## On new seeds
Seeds 31 to 33 were first run after the last change, and docs/performance.md has them. They show two costs that tuning had not. Full credit for bursts took `mixed-65` just past twice the rival's bytes on one seed,
so a share a little under 1 is the next thing to try. And the extra refusals on GenAI with large disks are 0.31 to 0.43 points, which the higher cost of an idle machine did not cure.
