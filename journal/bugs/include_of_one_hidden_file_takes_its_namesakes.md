# Including one hidden file by its path published its namesakes

**Found by.** An independent test of the clients, by a model.

**How it showed.** Hidden files of that name in every subfolder were published too.

**Cause.** Once the source, `./` or `/` had been stripped, the rest was taken for a name at any depth.

**Fix.** Such a pattern matches only from the top of the source, in `--include`, `--exclude`, `--part` and `--parts`.

**Test.** `test_a_path_from_the_top_does_not_mean_its_namesakes`.

**Cost.** None that is known.
