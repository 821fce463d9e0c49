# Old copies of all folders undid revocations although the origin knew of them

**Found by** a model that checked why this was called a limit.

**How it showed.** A site of its own went on accepting a revoked token and starting a retired version, with its origin well.

**Cause.** Such a start looks like a power cut, and only a recovery read the cluster's list at the origin.

**Fix.** Each controller reads that list once its catalog is open, and repeats the retirements, purges and revocations in it. It takes nothing that grants a right.

**Test.** `old_copies_of_all_folders_learn_from_the_origin_what_was_revoked_since` in `tests/support/simulation/restore_stories.py`.

**Cost.** One read of the list at each start. Until it succeeds they answer as before, since a site that is cut off must go on after a power cut.
