# A vocabulary that was cut short was saved

**Found by** an independent test of publishing, by a model.

**How it showed.** A `vocab.json` that ended after 32 KiB was saved.

**Cause.** Only five names of settings were parsed.

**Fix.** Every JSON file that the known loaders read by name is parsed.

**Test.** `tests/contract/publish/test_stated_contents.py`.

**Cost.** None.
