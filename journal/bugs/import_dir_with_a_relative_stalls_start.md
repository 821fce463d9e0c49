# An import hashed a relative's shards N times N times

**Found by** a model that tested the agent. Script: `import_dir_with_a_relative_stalls_start`.

**How it showed.** With a base model in `import_dirs`, a start of its fine-tune showed 100% and fetched nothing.

**Cause.** Each wanted file hashed every candidate of its size, and those reads counted as progress.

**Fix.** Each candidate is hashed once and looked up among the wanted files. Wrong ones are no progress, and the folder is left once they have taken 4 s longer than the right ones.

**Test.** `test_an_import_reads_each_file_of_the_right_size_once_and_shows_no_progress_for_it` in `tests/contract/agent/test_changing_machines.py`.

**Cost.** A folder with many wrong files of the right sizes may be left before its right ones are reached.
