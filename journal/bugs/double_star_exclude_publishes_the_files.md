# `--exclude '**/secrets/**'` published the secrets

**Found by.** A model that tested the connectors.

**How it showed.** A folder `train/secrets` was saved, and `--include '**/fp16/*.dat'` left weights out, both without a word.

**Cause.** A leading `**/` was dropped, and a rest with a slash in it matched only at the top. Inside a pattern, `**/` needed at
least one folder.

**Fix.** Each `**/` gives two readings, with folders and without.

**Test.** `tests/publish`, the first test.

**Cost.** None.

**Scripts.** `double_star_exclude_publishes_the_files`.
