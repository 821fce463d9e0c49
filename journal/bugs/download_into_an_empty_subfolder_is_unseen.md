# A stopped download into a subfolder was not seen before its first file had arrived

**Found by** a model that fixed publishing, through a test of another fix.

**How it showed.** `hf download REPO model.safetensors --local-dir CKPT/encoder` was stopped, and `publish` saved `CKPT` without its encoder.

**Cause.** The downloader's notes were looked for only in folders that hold a listed file.

**Fix.** Parts and locks count in every subfolder that has notes.

**Tried and dropped.** Requiring the repository's weights there too, on paper: a folder whose finished files were moved away would be refused.

**Test.** `test_a_subfolder_counts_before_its_first_file_has_arrived` in `tests/contract/publish/test_hub_downloads.py`.

**Cost.** None.

**Scripts.** None.
