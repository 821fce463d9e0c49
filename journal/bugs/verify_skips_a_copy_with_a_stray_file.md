# `verify` did not ask a machine whose serving copy was withdrawn

**Found by** an independent test of the core, by a model.

**How it showed.** `verify` exited with 0 while a replica read wrong bytes from a copy that a stray file had withdrawn.

**Cause.** It asked only the machines with listed copies.

**Fix.** It also asks those with withdrawn copies and copies in write-back.

**Test.** `test_verify_asks_the_machine_of_a_withdrawn_copy` in `tests/unit/policy/test_unlisted_copies.py`.

**Cost.** `verify` goes on naming a copy with a stray file until that is repaired.
