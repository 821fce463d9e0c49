# A machine that was declared dead after a takeover is awaited again

**Found by** a model that tested [the fix](drill_forget_kills_production_machine.md) that caused it. No release had it.

**How it showed.** After a takeover a machine was declared dead, but not forgotten. A later restore made endpoints with no running replica answer 503, and `status` named the machine.

**Cause.** A restore doubts every machine that it has as dead, since it may have been back, and this one still has a lost cluster's key.

**Fix.** It is open, and no code was tried. It errs on the safe side, and the manual now says to `forget` such a machine.

**Test.** `test_a_machine_that_was_given_up_after_a_takeover_is_not_awaited_again` in `tests/contract/catalog/test_later_keys.py` is an expected failure.

**Cost.** None.

**Scripts.** `declared_dead_machine_is_awaited_again`, which still exits 1.
