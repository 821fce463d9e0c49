# The retry of `mirror add` was refused as a different request

**Found by** an independent check of a record of calls, by a model.

**How it showed.** The same call with the same key got 409 `key_conflict`, although the mirror had been added.

**Cause.** The command held the mirror's whole present record, to which sites added their seats between the tries.

**Fix.** Sites no longer take seats before a promotion, but those of 0.9.0 do. So the commands of `mirror add` and `mirror remove` leave the seats out.

**Test.** `a_change_of_a_mirror_can_be_retried_under_its_key` in `tests/support/simulation/store_stories.py`.
