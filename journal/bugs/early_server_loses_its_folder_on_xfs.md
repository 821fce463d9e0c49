# An early server lost its folder when XFS shut down

**Found by** a model that tested the agent. Script: `early_server_loses_its_folder_on_xfs`.

**How it showed.** After a failed write-back on XFS, a server that had started early could read its files by name but not list its folder.

**Cause.** Only the files were in the private tmpfs.

**Fix.** The whole folder is. At the commit the disk's files are mounted over the private ones, and each of those is emptied once a lease shows that nobody has it open. Taking the folder away instead would have emptied it for a server that works in it.

**Test.** `test_an_early_server_reads_none_of_the_file_systems_pages_until_the_commit` in `tests/system/agent/test_real_memory.py`.

**Cost.** Such a server keeps one mount for each file, and its private memory is freed up to 2 s later.
