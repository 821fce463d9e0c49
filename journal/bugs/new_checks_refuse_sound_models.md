# New checks refused sound models, and one crashed

**Found by** a model that tested the fixes to `publish`, which caused it.

**How it showed.** Ranks with different numbers of files, a hidden checksum, an excluded leftover and some names of pieces were refused. Parts in several folders with a gap gave a traceback.

**Cause.** Each check was wider than its purpose.

**Fix.** Each rank must have some file, not every file. Checksums and excluded parts do not count, and a piece's number may stand anywhere in its name.

**Test.** `test_what_only_looks_like_a_gap_passes` in `tests/contract/publish/test_layouts.py`, and the tests of pieces and of folders in `test_disguised_damage.py`.

**Cost.** None.

**Scripts.** `new_checks_refuse_sound_models`.
