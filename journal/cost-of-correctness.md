# What the fixes after 0.5.0 cost

Each entry in [bugs/](bugs) has its own cost. This one has measurements of all of them together.

`python -m bench.agent_costs --starts 100 --idle 5` ran on an idle host with 32 cores, on 0c1bacd and on 5e4a101 in turn, three times each.

| Figure | 0.5.0 | With the fixes |
|---|---|---|
| A small warm start, median | 80, 81, 88 ms | 90, 104, 107 ms |
| The same, 99th percentile | 129, 100, 109 ms | 109, 124, 130 ms |
| A restart with 50 copies, nine in all | 0.54 to 0.72 s | 0.59 to 0.90 s |
| An idle agent | 0.16, 0.22, 0.19% of a core | 0.24, 0.24, 0.26% of a core |

Each run went on to `python bench/play.py mixed-lab --seed 2`, which gave no figure. Five runs passed the limit of four minutes that had been set,
and the sixth showed [library_half_loaded](bugs/library_half_loaded.md). Bursts, mixed traffic and warm starts of large copies have not been measured again.
