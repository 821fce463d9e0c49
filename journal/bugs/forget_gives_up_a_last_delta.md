# `forget` passed a machine whose base and delta were all that was left

**Found by** an independent test of copies and custody, by a model.

**How it showed.** `confirm-copies` succeeded although only that machine could still start a lost version.

**Cause.** The check left deltas out.

**Fix.** It looks at the origin for each `latent` version that no staying machine has.

**Test.** `test_a_last_copy_counts_in_any_form_until_an_operator_gives_it_up` in `tests/system/origin/test_departures.py`.

**Cost.** One look for each.

**Scripts.** `forget_gives_up_a_last_delta`
