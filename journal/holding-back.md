# Holding a machine back for a large replica

At 90% load, 300 later starts of one GPU passed a deployment's waiting replica of eight, which never ran. Each freed GPU was taken
before a whole machine could empty.

| Option | Verdict |
|---|---|
| One ordered queue for all starts | A plain start is placed or refused at once, and never waits for GPUs. A queue would change that contract |
| Stop small starts to make room | That is preemption, which belongs to an orchestrator |
| Prefer other machines, but refuse nobody | Best fit does this already. It is the "no" rows below |
| **Refuse others one machine until the replica fits** | Chosen |

`python -m bench.holding_back` runs the planner on machines of 8 GPUs, where starts of one GPU end at random and are replaced. Waits are in
mean lifetimes of such a start, over ten seeds, and a run is given up after 20.

| Machines | Load | Held back | Median wait | Longest wait | Small starts missing meanwhile, worst run |
|---|---|---|---|---|---|
| 4 | 90% | no | never | never | 0 |
| 4 | 90% | yes | 1.5 | 4.0 | 11.5% |
| 40 | 90% | no | 0.9 | 1.7 | 0 |
| 40 | 90% | yes | 0.9 | 1.7 | 0 |
| 40 | 99% | no | never | never | 0 |
| 40 | 99% | yes | 2.2 | 5.7 | 0.9% |

Where a whole machine's worth of GPUs is free, best fit empties one by itself and holding back costs nothing. Otherwise it costs up to
seven GPUs for each waiting deployment. A machine whose last server never ends would waste those for good, so another is tried after ten
minutes without progress, and at most a tenth of the fleet is held.
