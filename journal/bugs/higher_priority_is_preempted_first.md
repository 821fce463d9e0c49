# A higher priority was preempted while lower ones would have done

**Found by** an independent test of the scheduler, by a model.

**How it showed.** Starts of -9 and -1 were stopped, and not two of -8.

**Cause.** The machine with the lowest single priority was chosen.

**Fix.** The placer first finds the lowest ceiling of priorities under which the replica fits, for groups too.

**Test.** `tests/unit/policy/scheduler/test_choice_of_losers.py`.

**Cost.** The losers' priority now outranks spreading and the choice of a rack.
