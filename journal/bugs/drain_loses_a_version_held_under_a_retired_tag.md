# A lost version was not rescued from the copy of a retired tag

**Found by** an independent test of the core, by a model.

**How it showed.** The origin lost a file that one machine held under a retired tag. That machine's drain copied nothing.

**Cause.** A rescue needed a holder of the very name, and a retired version is not rescued.

**Fix.** The salvage also tries machines on which a retired version has a lost file. They link it into a copy of the live version, whose rescue follows.

**Test.** `test_a_lost_version_is_rescued_from_the_copy_of_a_retired_one_with_its_files` in `tests/unit/policy/test_unlisted_copies.py`.

**Cost.** Steering a lost version with no holder reads the manifests of the retired versions that machines hold.
