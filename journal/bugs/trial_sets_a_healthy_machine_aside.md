# A trial could set a healthy machine aside

**Found by** a model that read the trial of the good release.

**How it showed.** When no new server of one deployment could start anywhere, the trial's machine was closed to everybody for ten minutes, although other servers started there.

**Cause.** Old replicas that still served elsewhere were taken as proof against the machine. A trial's replica could also be moved for lack of progress, and then spoke for the wrong machine.

**Fix.** The machine is set aside only at its third failure in a row, if at most one other has failed and no server that runs there got ready since the deployment was last set. A replica that has moved gives no verdict, and the planner does not move it for a better copy. The last is a guard: no test made the planner do so.

**Test.** The two tests of setting aside, and that of a trial's replica, in `tests/unit/policy/scheduler/test_room_of_rolls.py`.

**Cost.** Three broken machines are set aside later, by the general rule.

**Scripts.** None.
