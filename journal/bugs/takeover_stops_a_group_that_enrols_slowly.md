# A takeover stopped groups whose machines had yet to enrol again

**Found by.** An independent test of the operator's tools, by a model. It found `takeover_stops_a_group_on_a_mended_machine` too.

**How it showed.** A group that the backup lacked was stopped if its machines enrolled again over `dead_after_s` apart, or if the backup had one of them as dead.

**Cause.** An unheard member was given up on the backup's word, or after a time in which its machine could not have spoken.

**Fix.** A death that only the backup records does not count, and the time begins once the machine has a key. `declare-dead` ends the wait.

**Test.** `test_an_adopted_group_waits_for_a_machine_that_has_yet_to_enrol_again` in `tests/unit/policy/scheduler/test_group_life.py`.

**Cost.** None.
