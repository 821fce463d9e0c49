# A plain `warm` during a recovery still dropped a larger `keep`

**Found by** a model that tested the fixes to the restore.

**How it showed.** The backup kept one copy and two were asked for since. A `warm --copies 1` while the origin was away left it at one.

**Cause.** [The earlier fix](restore_still_drops_a_keep.md) guessed from the two counts whether the last request had been to keep.

**Fix.** A version records when its `keep` was set. The guess is left for records that 0.5.0 wrote.

**Test.** `tests/unit/policy/scheduler/test_repeated_keeps.py`.

**Cost.** A version has a new optional field.

**Scripts.** `plain_warm_still_drops_a_larger_keep`
