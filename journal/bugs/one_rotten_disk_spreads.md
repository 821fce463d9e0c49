# One flipped bit was copied to every controller

**Found by** a model that tested the catalog.

**How it showed.** A bit flipped on the disk of etcd's leader. A rolling restart replaced both sound copies with the damaged one, and the catalog closed for good. With the bit in a record that is read at start-up, a restarted controller copied the damage about once a second and never served.

**Cause.** A learner got the leader's file as it was, and deleted its own copy as soon as the header decoded. Only resumed members and founders checked anything.

**Fix.** A learner checks every value before it adopts the copy, and only then says that it has caught up. If the check fails it keeps its old copy and says so, and the leader checks its own, finds the damage and copies afresh. A leader checks every value first for a learner of 0.5.0, which checks nothing. A learner is spared its check if the leader has made one since that learner stopped, as after a founding. A record whose tag is damaged no longer passes as a stranger's key, and an hourly check that was interrupted is repeated.

**What failed.** `test_a_replica_that_reads_a_damaged_value_gets_a_new_copy` wrote its garbage through Raft, so every copy was damaged and it passed only because of this bug. It now flips a bit in one file, and also reads the record afterwards.

**Test.** `test_the_leaders_damage_does_not_replace_a_sound_copy` and `test_a_record_whose_tag_is_damaged_is_not_taken_for_a_strangers` in `tests/contract/catalog/test_bad_disks.py`. The model of rejoining now lets a learner take a while to adopt its copy.

**Cost.** Each return takes one check of every value longer. `journal/reopening.md` has 4 to 5 s for that on its largest catalog; it was not measured again. With three controllers, the catalog closes for a few seconds while the damaged leader and the returning controller are both out. Beside a damaged leader of 0.5.0, a learner stays out and `status` says whom to restart.

**Scripts.** `one_rotten_disk_spreads`, `rot_shuts_out_a_sound_controller`
