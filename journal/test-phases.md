# The suite in phases

CI took 28 minutes on 32 cores for release 0.8.0, and 25 in a later run. All 7,778 tests shared eight workers, a number chosen for clusters, and each
worker took whole files. A sample during such a run showed about 60% of the host idle. At other moments several simulations
started eight processes each, beside clusters whose elections time out in 500 ms.

In that later run, with other work on the host, the workers spent about 8,200 s on clusters and contracts, 2,250 s on simulations,
425 s on the five timed fault suites and 410 s on unit tests. The phases are sized from those figures.

## Options

| Option | Outcome |
|---|---|
| More workers in the one run | Not tried. Simulations would starve clusters more often |
| Simulations at a low priority beside the clusters | Not tried. Linux shares cores equally among sessions, whatever their niceness, where `sched_autogroup` is on. A starved simulation would also hit its time limit |
| One pytest with a scheduler that weighs tests | Not tried. An xdist worker does not begin a test until it has been given the next, so it cannot be held idle |
| One worker for each core, for all simulations | Rejected. One test takes up to 190 s of processor time, so on one core it would near its limit of 300 s |
| Fewer garbage collections in the simulations | No gain: 45.6 s of processor time against 45.8 s, for two seeds of five scenarios. It also changed the counts of `--names` |
| Several runs of pytest, each with its own cores and workers | Chosen |

`tests/support/phases.py` has the plan. The phase of the clusters takes `tests/` less the paths of the others, so a new folder cannot be
left out, and a test checks that each file is in exactly one phase. A phase whose pytest crashes counts as a failure.

## Measured

| Run, on 32 virtual cores | Simulations, units and timed faults | Clusters | Whole CI |
|---|---|---|---|
| 0.8.0, with 7,778 tests and other work on the host | | | 25 min 22 s |
| The first plan, with 8,004 tests, while other work took 2 to 6 cores | 514 s | 573 s | 18 min 52 s |

The first plan ran the seeds and then the other simulations on 24 cores, and gave the clusters 20 workers. It
showed that the guess "clusters mostly wait" was wrong: each worker's cluster uses about one core, and
the whole suite needs about 19,000 s of processor time. That is ten minutes on 32 cores even with no core idle.

It also lost about a minute at the end of each of three phases, and one file took 405 s. So the simulations now run side by side, and
the seeds inherit each core that comes free. The clusters have 24 workers, the quick contract tests come last, and three long files are
shared out test by test. With those changes the tests took 828 s on a loaded host, and 700 s on a nearly idle one. Lint and the set-up add under a minute.

A run beside eight other busy process groups got under a third of the host, although they all had a lower priority, and one simulation hit
its limit of 300 s. The cause was `sched_autogroup`. CI needs a host of its own.

## What could fail by chance

| Cause | Change |
|---|---|
| Simulations counted the host's cores and not their own, and ran beside clusters | They follow affinity and the cgroup's quota, and share no core with a cluster |
| The fault suites judge deadlines in real time | Five of them get four cores each, while nothing else runs a cluster. Their limits are unchanged |
| A test of steering slept for 3.1 s of a pause of 4 s | It runs on a fake clock |
| One Hypothesis test had no seed, and two had the default deadline | One profile seeds all, with no deadline |
| Programs were downloaded and old releases built within tests' time limits | `make downloads` does both first, into the user's cache |
| etcd's release was whatever Debian had | `.ci/run` names it, and stops before any test if it differs |

The pin of etcd is a check and not a way to fetch that release. Debian's archive drops a package of its testing suite once that
is replaced, and conda-forge has no 3.5. Debian 13's 3.5.16 would stay available, but it takes the path for stale reads, which
is not what users run.
