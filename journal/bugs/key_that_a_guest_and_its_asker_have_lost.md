# A retry of `--anywhere` started a guest's replicas twice

**Found by** reading the code, by a model.

**How it showed.** Both sites were restored, and the retry started the replica again in the site that was asked.

**Cause.** The guest had lost the sealed share, and its word for a start is not taken.

**Fix.** A recalled guest names the requests of its live starts. The asker makes no start of that, but refuses the replicas of such a key, if the guest could have been given the request. A first form answered 410, and the seeded simulation rightly failed, since a retry elsewhere always gets a list of starts that its key then keeps. Letting the guest decline a second share was not enough, since the retry may go to any other site. A lying guest gains nothing that a false offer would not give it.

**Test.** `a_key_that_a_guest_and_its_asker_have_lost_starts_nothing_twice` in `tests/support/simulation/restore_stories.py`.

**Cost.** The caller must look up those starts at the guest. A guest's newest 10,000 requests are kept.
