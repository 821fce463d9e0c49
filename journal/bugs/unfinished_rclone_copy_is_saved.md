# A copy that rclone had not finished was saved

**Found by.** A model that tested the sources of `publish`.

**How it showed.** The version had a quarter of `model.safetensors.05a8cda8.partial`, and no weights.

**Cause.** The check wanted `.partial` straight after the name of the weights.

**Fix.** It knows the random suffixes of rclone and the AWS tools. In a folder, the hidden parts of rsync, AzCopy and ModelScope count
while their file is wanted and absent. Only rclone was run; the other names are tested as strings.

**Test.** The first two tests of `tests/publish`.

**Cost.** Weights with eight hexadecimal digits after their suffix need `--allow-incomplete`.

**Scripts.** `unfinished_rclone_copy_is_saved`.
