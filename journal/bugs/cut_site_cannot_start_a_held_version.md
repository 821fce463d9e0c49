# A site that was cut off could not start a version that it held

**Found by** the lab's test of a cut site, which failed in one of four full runs. Release 0.8.0 had no marks, and no such fault.

**How it showed.** A start of a version on the site's own disk waited for the end of the cut, 24 s.

**Cause.** A shorter form of that workload, with a log of marks and rounds, failed in 2 of 6 runs, and both times the site's first round began during the import. With no round, the import wrote no mark. With a round, its commit recorded the version as unmarked. Only the leader's look at all copies, every 15 s, made up for that. The first guess, a copy that had come by warming, was not the cause. But reading and simulation showed four more ways to the same state:

- A read of a version was answered while its mark was still on its way.
- A new round voided a mark between its write and its commit, and nothing tried again.
- A copy came after its mark had ended, by the leader's advice or on a machine that joined.
- A mark ended although a machine had the version's delta, since the index of deltas was asked for the version's name.

**Fix.** An import begins its mark again once it is committed. A call that names a version which the site holds is answered only once its mark is committed, or has failed. A start waited for that already, so it waits no longer than before. The leader marks a copy in the step in which the catalog lists it, and a mark that a round has overtaken is made again at once.

| Option | Why not |
|---|---|
| Count a version as marked if its import began before the first round | The round's list is already written, so others could purge it |
| Commit an import only after its mark | It puts a commit in front of every first start |
| List a copy only once it is marked | Custody and feeding rest on that list, and must not wait for a store |

The first fix marked only versions that the site held. But the lab imports before its machines come up, so the mark then raced the cut, and 1 of 12 runs still failed. With the whole fix, none of 36 did.

**What is left.** A copy that comes with no call cannot start behind a cut that begins within a round trip of its listing. The others may then purge it, so no design can allow that start.

**Test.** Five stories in `tests/support/simulation/absence_stories.py`, from `a_site_that_is_cut_off_can_use_what_it_holds_and_has_just_shown` on. Each failed before.
