# An interrupted publish kept `purge` from deleting files for ever

**Found by.** A model that tested the clients. The parts of killed uploads were admitted in the manual.

**How it showed.** Eight days after a Ctrl-C, a purge of a version with the same files freed nothing.

**Cause.** A hold of any age was honoured, and nothing removed that of a publish which never claimed its name.

**Fix.** A purge deletes holds that are over a week old and have no claim. It marks them, looks for claims again and then deletes,
while a save claims and then looks for the mark, so a wrong clock fails the save and loses nothing. On S3 and Google a purge also
aborts our multipart uploads of that age.

**Test.** `tests/contract/origin/test_leftovers.py`. It pauses the purge at each request, and aborts uploads on SeaweedFS; Google's side
has not been run.

**Cost.** Two HEADs for each save, and up to four more listings for each purge.

**Scripts.** `interrupted_save_blocks_purge`.
