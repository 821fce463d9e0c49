# An `.npz` file that had lost its last write was saved as a version

**Found by** a model that tested publishing.

**How it showed.** `numpy.savez` or `savez_compressed` got Ctrl-C among arrays of a few megabytes. The last array did not load, and the file was saved.

**Cause.** The check trusted the size in the zip's directory. Python's `zipfile` counts a block before it checksums, compresses and writes it, and Ctrl-C takes effect between those steps. So if the block is an array's last, the directory claims the whole array.

**Fix.** The last member must end before the directory. If it is deflated, it must also unpack to its stated size. The same holds for `.keras` files, which the same library writes.

**Tried and dropped.** Nothing. No header shows that a piece of a deflated stream was dropped.

**Test.** `test_an_archive_whose_last_write_was_counted_but_lost_is_refused` in `tests/contract/publish/test_interrupted_saves.py`.

**Cost.** The last array of a compressed `.npz` file is read once more, and unpacked on one core.

**Scripts.** `interrupted_npz_of_many_arrays_is_published`
