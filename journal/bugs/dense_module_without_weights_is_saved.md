# A Dense module with no weights was saved

**Found by** an independent test of publishing, by a model.

**How it showed.** A module's folder with only its settings counted as whole.

**Cause.** Any file in the folder was taken for the module.

**Fix.** The kinds of module that have weights must have a file that can hold them.

**Test.** `tests/contract/publish/test_stated_contents.py`.

**Cost.** None.
