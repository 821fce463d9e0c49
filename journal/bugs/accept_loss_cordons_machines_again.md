# `accept-loss` cordoned machines again if a controller had been down during their uncordon

**Found by** an independent test of the core under faults, by a model.

**How it showed.** A controller came back and served for a while. Later its disk reopened the catalog, both machines were cordoned, and starts were refused.

**Cause.** A controller noted an uncordon, or a repair at the origin, only from a transition that it saw. Its list of lasting facts kept what had been undone in its absence.

**Fix.** After each load of the catalog, once that has finished recovering, a controller compares the cordons and findings in its list with it.

**Test.** The story `what_was_undone_while_a_controller_was_down_stays_so_in_its_list` in `tests/support/simulation/restore_stories.py`.

**Scripts.** `accept_loss_cordons_machines_again`
