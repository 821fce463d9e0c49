# Two broken groups each kept the machine that the other's replacement needed

**Found by.** An independent test of the scheduler, by a model.

**How it showed.** Two groups each lost one of two machines, and nothing served although the survivors would have made one group.

**Cause.** Each group was asked alone whether its end would make room.

**Fix.** They are chosen by the same search as a roll's, which takes several together.

**Test.** `test_two_broken_groups_go_together_if_only_that_makes_room`.

**Cost.** None that is known.
