# A repeat of a refused purge was called a different request

**Found by** an independent check of a record of calls, by a model.

**How it showed.** Another site refused a purge. The same call under the same key then got `key_conflict`.

**Cause.** The key was used up by an empty stop, and the refusal was not recorded.

**Fix.** The key's record keeps the refusal and a digest of the call, for `retire`, `purge` and `forget`.

**Test.** `a_refused_purge_gets_the_same_refusal_under_its_key` in `tests/support/simulation/purge_stories.py`.

**Cost.** Those calls, and changes of a machine's duty, read the catalog once more.
