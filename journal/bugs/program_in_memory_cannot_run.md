# A version in memory could not run its programs

**Found by** an independent test of the bytes on the disks, by a model.

**How it showed.** With `/dev/shm` mounted `noexec`, each start failed with "Permission denied".

**Cause.** Nothing looked at the mount's flags.

**Fix.** A rebuild that yields a program there fails, and the version goes to the disk. A manifest does not say which files are programs, so that is not known sooner.

**Test.** `test_a_version_with_a_program_goes_to_the_disk_if_none_can_run_in_memory` in `tests/system/agent/test_real_store.py`.

**Cost.** Such a version is rebuilt once or twice in vain.
