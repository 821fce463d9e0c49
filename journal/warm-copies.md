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

## What was given up
The fetch wait on `mixed-65` and `mixed-80` is no longer 10 and 5 times below the rival's. 0.3.0 got there with standing copies for bursts, placed by
the histograms and kept by the reserve, for 2.3 times the rival's bytes. Here bursts use up nearly all the credit, and no value is high enough
to make such copies.

## Whether the simulator agrees
`capped-disks`, seeds 1 to 3, live against the mean of three simulated runs: 0.91 and 0.61 s, 1.72 and 1.31 s, 1.37 and 1.17 s. Only the last is within 20%.
The host was overloaded in all three, and least in the last. In the first, the median start, which needs no read, took 0.16 s live against the 0.04 s
that the simulator charges. The fetch waits were 0.47 and 0.45 s, 1.19 and 1.03 s, and 1.02 and 0.75 s.
