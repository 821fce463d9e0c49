# A folder from ORAS's Python SDK was saved as one gzip file

**Found by.** A model that tested the sources of `publish`.

**How it showed.** The version had one file, `model`, which was the packed folder.

**Cause.** A layer with a title was unpacked only if it had the mark that the `oras` command sets. The SDK sets only the media type.

**Fix.** A layer of a compressed tar type is unpacked, unless its title is that of an archive.

**Test.** The last test of `tests/publish`.

**Cost.** A plain file that was pushed with such a type is refused as no tar archive.

**Scripts.** `oras_python_folder_saved_as_archive`.
