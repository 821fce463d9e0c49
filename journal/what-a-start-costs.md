# What a start and a burst cost the leader

## The problem

On 2,000 real agents, single starts filled the leader at about 500 a second, and a burst onto 1,923 machines spent 5.3 s outside its transfer.
With thousands of small versions on one machine, the controller's cost for each doubled with their number.

`bench.control_plane.starts` plays the first two on light agents. A light fetch takes exactly its floor from the moment that it has its plan, whatever its sources have.
So the benchmark shows the controllers' time, and hides what a change of source or a deep tree costs a real transfer.

## What a start must cost

A start's life is two commands, five writes (queued, placed, running, stopping and ended), one record of its key, and three reports that the leader must act on.
Encoding and decoding those takes about 0.05 ms. At 1,000 a second, with 0.15 of the core left for the background, all the rest must fit in 0.8 ms.

The scheduler alone, with scripted agents, 2,000 machines and 9,500 live starts, takes 0.2 to 0.3 ms a start on our development machine. The quiet machine of the figures below runs a plain Python loop at half that speed.

| Part of the scheduler's time | Share before | After |
|---|---|---|
| Choosing the machine, and counting the demand | 20% | 24% |
| Applying the five writes to the indexes, through eight listeners | 25% | 28% |
| Looking through the machine's other starts after each report | 15% | 15% |
| Forecasts and advice | 18% | 10% |
| Hearing reports; encoding the commit | 5%; 5% | 5%; 5% |

No function has over 7% by itself. The rest of the leader's process is as flat: decoding reports and commands, the keys, etcd's client, and the image with the API's indexes.
The collector takes under 1% of the scheduler's time.

## Changes

Unless a row says otherwise, its figure is processor time on a crowded machine, and only a lead.

| Change | What it gains by itself |
|---|---|
| A fetch that stands in a machine's line is neither steered nor planned again until it begins, and a new start no longer looks through the others | The controller's time for 1,000 small versions fell from 22.9 to 12.1 s, and the clients' asking from 18.6 to 7.6 s. The agent sets the whole time |
| A burst waits until all its machines have been advised, and has its trees built once | 1,923 replicas had three sets of trees, for 400, 1,200 and 2,000 machines, so 3,600 plans were sent and most machines changed sources. Now 2,000 are. Planning fell from 355 to 226 ms |
| The slots that each machine gives are counted as plans are made | With 340 fetches under way, asking every other fan-out about each holder took 16% of the scheduler's time |
| A version whose warm slots exceed any possible forecast gets none | 6% of the scheduler's time |
| Commands and outcomes of one turn share a write | About 1% of the leader's time |
| Clients leave the leader of a large fleet, as its agents do | A call costs its controller about 0.3 ms, so each of five clients that chose the leader cost it 6% of its core |
| A stream reads for a slice of each turn, and orders go to the proxies in batches of 32 KiB | Not measured alone. A stream got 250 events a turn. Orders waited for the planner's index, since a batch of 256 KiB overran the socket's buffer |

A day of `mixed-65-reads` with seed 1001 had a mean wait of 2.61 s before the last changes to the planner, and 2.59 s after.

## Figures

These are three alternating runs on a quiet machine of 32 cores, with two clusters side by side. The later commit, `43a87234`, has all but the spared forecasts, and also [the cheaper reports](what-a-report-costs.md).
The host withheld processor time in its second and third runs.

| Case | 0.9.0 | `43a87234` | Target |
|---|---|---|---|
| `singles-1000`: starts served a second | 804, 886, 931 | 926, 840, 890 | 1,000: missed |
| Their wait: typical | 2.2, 1.7, 1.4 s | 1.1, 1.1, 1.4 s | |
| p99 | 4.8, 3.4, 3.1 s | 2.9, 4.2, 3.5 s | 1 s: missed |
| The leader's cores; a follower's | 1.0; 0.74 to 0.87 | 1.0; 0.67 to 0.82 | |
| `burst-300`: floors | 1.05, 1.04, 1.05 | 1.04, 1.05, 1.05 | |
| `burst-1923`: floors | 1.22, 1.17, 1.18 | 1.18, 1.18, 1.19 | |

The burst of 1,923 has a floor of 14 s. Each cell gives the seconds beyond that until half, 90% and all of the replicas had taken the step, in the median run.

| Step | 0.9.0 | `43a87234` |
|---|---|---|
| The request was answered, in seconds from when it was sent | 1.2 | 0.8 |
| Placed | 1.55, 1.90, 2.19 | 1.70, 1.95, 1.95 |
| Running | 2.12, 2.38, 2.46 | 2.30, 2.38, 2.44 |
| A client heard that | 2.31, 2.43, 2.47 | 2.42, 2.47, 2.48 |

So the target of 2 s is missed, and these runs show no gain. Nor did [2,000 real agents](two-thousand-real-agents.md), in one run on other hosts: their largest burst waited 2.9 s for its trees and first chunks, where 0.9.0's had waited 2.6.
With one set of trees, even the origin's readers wait for the whole plan, which may cost what it saves. Starting them on the first advice, and keeping them on top of the final trees, is the next thing to try.

The leader's one core stands in the way of both targets. It is full at about 1.1 ms for each start. A large burst's admission, advice and trees are about 0.4 s of the scheduler's time on the development machine, and two commits lie between the request and the plans.

## What was not done

| Idea | Why not |
|---|---|
| Orders and guidance as changes | They are paced by their size, and took a tenth of the controller's time with 1,000 versions, which is 4% of a core. The agent, not they, limits that case |
| Planning the trees while the starts are being committed | It would save about 0.15 s of a large burst. Stamps and errands rely on each step being the next commit |
| A cheaper `stranded_s` | The planner's effort already bounds it in the long steps of a busy leader |
| Leaving running starts out of the API's index until a list asks | About 1%, and the first list would stall the loop |

A wrong guess: fewer reports and a handful of such changes were expected to add a third to the leader's rate. The first comparison showed no gain beyond the noise.
A profile at full size needs more than four cores. On four, the followers and the light agents starve first, and the profile shows only their silence.
