# A layer from `umoci insert` was refused

**Found by** a model that tested the sources of `publish`.

**How it showed.** A layer from umoci 0.4.7 was called "not a whole tar archive".

**Cause.** That release writes no padding after the last file. Python's `tarfile` insists on it, while `umoci unpack` reads the layer.

**Fix.** A layer may end inside the last file's padding. One that lacks a byte of the file is still refused.

**Test.** `test_a_layers_last_file_needs_no_padding_but_all_its_bytes` in `tests/contract/publish/test_images.py`. An image of three layers from the real umoci was published too.

**Cost.** None.

**Scripts.** `umoci_insert_is_refused`.
