# A leader's file that no learner could open kept a controller out

**Found by** a model that tested the core.

**How it showed.** A bit flipped in etcd's framing of an old record on the leader's disk. A restarted controller's etcd exited on that file every 5 s, and `status` blamed the sound one. A resumed member whose key `header` had rotted stayed `catching_up` with no notice.

**Cause.** Only a learner's own failed check made the leader check its values, and an exit did not. Some damage also shows only to a member that opens the file. A missing header was taken for one that was still to come.

**Fix.** A learner whose etcd exits on the file that it was sent, with room on its disk, says so and names the sender. The leader then checks every value. If the learner fails on that checked copy too, etcd's lead goes to another voter, once until that learner votes. At first that was once for each run of a member, and a second tester showed that a rolling restart then hung when the lead came back to the rotten one. The test for that also showed a sound voter handing the lead straight back, over an invitation that had long succeeded, so those are forgotten too. A resumed member without a header counts as damaged.

**Test.** The last two in `tests/contract/catalog/test_rotten_bookkeeping.py`.

**Cost.** A learner that keeps exiting for a cause of its own makes each voter give up etcd's lead once, and the leader check its values before each try.

**Not covered.** Such a file stays rotten until its own controller restarts.

**Scripts.** `leaders_rot_crashes_every_learner`, `leader_gives_way_only_once`
