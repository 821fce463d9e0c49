# A new hard link failed a publish as a change

**Found by.** A model that tested the fix of `url_source_mixes_checkpoints.md`.

**How it showed.** `cp -al` of a finished checkpoint during its publish ended in "changed while it was being published".

**Cause.** That fix refused any file whose time of change had moved, and a link or a `chmod` moves it too.

**Fix.** A file of which only that time has moved is read again and compared, and the source is then looked at once more, up to
five times.

**Test.** `tests/contract/publish/test_changing_sources.py`, `test_a_new_hard_link_is_no_change`. The test of `cp -a` still passes.

**Cost.** One more read of such a file.

**Scripts.** `hard_link_fails_a_publish`.
