# One roll of many groups stopped all writes

**Found by.** An independent test of the scheduler, by a model.

**How it showed.** In a roll of 1,000 groups, each leader stood still in the same step until the next took over.

**Cause.** For each group to stop, the room was worked out anew from all that were stopping.

**Fix.** `GroupRoom` keeps that count and changes it by one group at a time. A pass asks it a bounded number of questions. See also [bounded-steps](../bounded-steps.md).

**Test.** `test_a_roll_of_many_groups_takes_work_in_proportion_to_their_number`. Before, one step for 200 groups looked at a machine 161,200 times, and the test allows 8,000.

**Cost.** None that is known.
