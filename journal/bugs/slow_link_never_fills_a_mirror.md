# A mirror behind a link of 4 MB/s was never filled

**Found by** an independent test of mirrors, by a model.

**How it showed.** Four files of 8 MB needed 8 s on that link. After 60 s the mirror had none.

**Cause.** The copier always sent four files at once, each with a limit of 5 s, so they timed out together at every try.

**Fix.** After an upload has timed out, the uploads to that store go one at a time for ten minutes, with 30 s for each 8 MiB. That serves links down to 0.3 MB/s.

**Test.** The story `a_mirror_is_filled_over_a_slow_link` in `tests/simulation/test_upkeep_stories.py`.
