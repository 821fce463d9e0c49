# A login saved as an identity token was not used

**Found by** an independent test of publishing, by a model.

**How it showed.** A publish from a registry failed with 401 after `docker login`.

**Cause.** Only a saved password was read.

**Fix.** An identity token, from the file or a credential helper, is exchanged as a refresh token.

**Test.** `tests/contract/publish/test_registry.py`.

**Cost.** None.
