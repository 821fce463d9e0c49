# An error's text was saved as settings

**Found by** an independent test of publishing, by a model.

**How it showed.** A failed download's message was saved as `config.json`.

**Cause.** Only weights were compared with the known error pages.

**Fix.** Settings are compared with the same pattern, and an error in JSON counts too.

**Test.** `tests/contract/publish/test_stated_contents.py`.

**Cost.** None.
