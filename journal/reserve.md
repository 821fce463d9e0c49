# The reserve: keeping stocked machines idle

Superseded by [warm-copies.md](warm-copies.md), which removed the reserve.

Release 0.1.0 missed both aims for bursts that arrive at once, and met the gradual ones only on the seeds it had been tuned on. On twelve new
seeds its gains were 6.8x, 3.9x, 1.56x and 1.38x, against aims of 10x, 5x, 2x and 2x. All figures here are simulated, and are the mean
fetch wait or the baseline's divided by it. [placement-and-warming.md](placement-and-warming.md) has the design that this builds on, and the levers.

## Where the wait came from
Each start that waited under 0.1.0, sorted by cause (seeds 0 to 3; seconds of the mean; the last four rows overlap).

| | at-once-65 | at-once-80 | mixed-65 | mixed-80 |
|---|---|---|---|---|
| All | 1.22 | 2.07 | 0.232 | 0.624 |
| Refusals, which count as a fetch | 0.029 | 0.268 | 0.030 | 0.258 |
| Single starts | 0.002 | 0.017 | 0.002 | 0.020 |
| Bursts with too few copies, even had all been idle | 0.319 | 0.323 | 0.103 | 0.115 |
| **Bursts with enough copies, on busy or part-used machines** | 0.870 | 1.464 | 0.096 | 0.231 |
| Models ranked 100th or lower | 0.952 | 1.321 | 0.160 | 0.267 |
| Whole-machine models | 0.772 | 1.096 | 0.181 | 0.311 |
| Bursts within two hours of a release | 0.014 | 0.022 | 0.005 | 0.004 |
| Bursts that began with under 10 free slots | 0.021 | 0.052 | 0.004 | 0.023 |

So the copies mostly existed. The "idle end" of the fleet, where warming went, was idle only 47% of the time at 65% load and 36% at 80%,
no better than the tenths next to it: best fit and the rack rule came first, and drew steady starts there.

## How the options were compared
A run of the simulator takes 40 to 70 s, and one seed differs from the next by more than most changes do. So the options were tried on a
throwaway C++ model of the policy, on the same generated workloads, at about a second a run. With 0.1.0's rules it gave 1.69x, 4.3x and 3.0x on
at-once-65, mixed-80 and mixed-lab, where the simulator gave 1.83x, 4.95x and 3.1x on mostly other seeds. It is not kept. Figures marked † come from it, on
seeds 100 to 123 (6 to 24 of them a comparison, 200 for the lab), so compare them only within a table. Seeds 1001 to 1012 were kept for the report. We saw
the first six once before the last two changes, the scarcity rule and the simulator's launch time, and tried nothing on them.

## Which machines stay idle
| Each row adds to the one before † | at-once-65 | at-once-80 |
|---|---|---|
| 0.1.0 | 1.69 | 1.44 |
| Fixed tiers by machine number, ahead of best fit and racks | 1.76 | 1.50 |
| A budget that earns what the baseline really fetches; supply counted by how often each tier is free | 1.92 | |
| More trust in popularity, less in a model's own few bursts | 1.98 | 1.56 |
| **Tiers by what each disk is worth** | 2.28 | 1.67 |
| A part-used machine before any idle one | 2.29 | 1.69 |

We had expected the fixed reserve to be the gain, and it gave 4%. Bursts must run somewhere, and they run where their copies are, so
the reserve is idle only 65% of the time at 65% load, however well steady starts are kept out. The gain is in choosing *which* machines: disks differ, and
idling the best of them uses copies that cost nothing. We feared that this was only luck in the generator's first disks. Over 13 days it is still there: 3.11x against 2.77x†.

| Tried † | Result |
|---|---|
| 4, 10 or 30 tiers; ranking after 0.02 or 2 waves a machine; smoothing the worths; worth from the slots free just now | All within 3%. Four tiers, ranked every 25 sweeps |
| Exact best fit before the tier | 2.14 against 2.29, with no fewer refusals. Dropped |
| Racks before the tier: strictly, only those under the average, or only those under about twice it | 1.94 and 1.99 against 2.09; 2.08 against 2.10. The last, so that a version cannot end up in one rack |
| Put a burst's misses and spares in the reserve, to keep the copies | 1.93 against 1.98: they take its GPUs |
| No spares; a longer memory; learning bursts as a power of popularity; choosing victims by total, not greatest, loss | Each within 2% |

## The budget's yardstick
The shadow cache followed our own placements, swapping disks to stand for the baseline's choice. It counted 83 to 90% of the baseline's
bytes†, and less the better we placed. It now places each start itself, by the baseline's rule, and counts 95 to 99%. That raised our bytes from about 2.1 to 2.3
times the baseline's, and gave 6% at once†. At 10,000 machines a placement went from 46 to 61 µs (one run each, on a shared machine).

## Fetching ahead
| † | mixed-80 | waited | false-bursts | quick-bursts |
|---|---|---|---|---|
| Up to 3 times the starts so far, with a 20% chance of use | 4.90 | 2.20% | 9.5 | 2.64 |
| Up to 15 times, 10%, for 1.5 fetch times | 5.54 | 1.49% | 11.8 | 2.44 |
| Learn how long bursts last, not how large they get | 5.58 | 1.38% | 7.2 | 2.37 |
| 15 times, with the chance set by the budget's price | 5.14 | 1.79% | 12.3 | 2.74 |

No fixed chance suits both slow and quick bursts: when they end within a fetch time, bold guesses use up the bytes that standing copies need.
Tying the chance to the price lets the budget arbitrate, and we shipped that, at half the last row's price. The price must be read once, when
the burst begins. Read afresh, a small fleet's burst priced itself out, and the ramp waited 0.145 of the floor, not 0.126.
The rule that fetched onto part-used machines when GPUs were scarce no longer helped, and made more starts wait (1.78% against 1.68%†), so it is gone.

## What is left to gain
An oracle in the simulator replaces the forecast of bursts with the generator's true rates and sizes (seeds 0 to 2).

| | at-once-65 | at-once-80 |
|---|---|---|
| Shipped | 2.74x, for 2.4 times the baseline's bytes | 1.91x, 2.3 times |
| Oracle | 2.65x, 2.4 times | 1.94x, 2.4 times |
| Oracle with no budget | 5.3x, 18 times | 2.7x, 19 times |

A better forecast would gain nothing: the limit is bytes. It bounds this design, not every design. Time helps, since the reserve fills at the budget's pace;
0.3.0's `docs/performance.md` has a run of 13 days.

At 80% load refusals are half of our remaining wait with gradual bursts. At a refusal about 400 GPUs are free in part-used machines†. Four other packing rules
left 448 to 472. Taking a fetch to fill a gap left 400 to 405, and made 2.1% to 2.5% of starts wait, not 1.8%.

## The loss on the small fleet
0.1.0 waited 14% longer on `mixed-lab` than the `baseline` commit, on seeds 21 to 28. Eight seeds are too few to bisect with, so we used 120 (100 to 219). A launch counts 0.1 s in all of these,
and the bytes are over both sets of seeds.

| Commit | Mean wait, s | GB |
|---|---|---|
| `baseline` | 0.416 | 9.1 |
| 39e9b8b, learnt burst sizes | 0.418 | 11.3 |
| **5759924, the shadow budget** | 0.479 | 9.2 |
| f9855b3 | 0.448 | 9.8 |
| 0.1.0 | 0.452 | 9.8 |
| Now | 0.406 | 10.9 |

The guess was right. That budget stays, since the one before it reached 14 times the baseline's bytes on other shapes. The changes above won the wait back together. The reserve
does next to nothing on 64 machines. Finishing fetches that are worth their remaining bytes gave about 4%†, and so did seeing a rate in starts that are only a twentieth
of a fetch apart. On 120 unseen seeds the three commits wait 0.399, 0.425 and 0.390 s. That is only 2% better than `baseline`, for 20%
more bytes, and on seeds 21 to 28 we are still 4% worse (0.492 against 0.472). A deeper account and more weight on the present supply gained another 9%†,
but passed 2.5 times the baseline's bytes in 4% of runs, not 1%, and that weight lost 1 to 2% at full size.

One lead is open, found last. On this fleet evicting by value is *worse* than not: 0.365 against 0.345 s on seeds 100 to 219, and 0.407 against 0.346 on 1001 to 1030.
At full size it gains 10 to 16%. We do not know why.
