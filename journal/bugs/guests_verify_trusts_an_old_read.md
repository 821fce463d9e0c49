# A guest's `verify` called an altered version sound

**Found by** an independent test of gateways and `anywhere`, by a model. Script: `guests_verify_trusts_an_old_read`.

**How it showed.** A second `verify`, 15 s after the file was altered, exited with 0.

**Cause.** It used the proof that serves evictions, for which an earlier read counts.

**Fix.** The guest asks for a read that begins after its call. The trusted site makes it with its own audit, so it records the damage too.

**Test.** `test_verify_rests_on_no_earlier_read` in `tests/system/sites/test_guests_and_the_origin.py`.

**Cost.** Each `verify` in a guest reads the origin, one version at a time. A trusted site of 0.7.0 still answers from an earlier read.
