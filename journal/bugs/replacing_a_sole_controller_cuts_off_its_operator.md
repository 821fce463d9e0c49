# Replacing a sole controller took it out of `cluster.json` while it still served

**Found by** an independent test of the runbooks, by a model.

**How it showed.** After `catalog replace` with a mistyped host, no command reached the cluster, so the mistake could not be corrected.

**Cause.** The file got only the controllers that stay.

**Fix.** If none of those votes yet, the file also keeps the one that does.

**Test.** `test_a_mistyped_successor_of_a_sole_controller_is_replaced_in_turn` in `tests/system/install/test_missed_changes.py`.

**Scripts.** `replacing_a_sole_controller_cuts_off_its_operator`
