# `forget` just after a restore revoked nothing

**Found by** a model that tested the latest fixes.

**How it showed.** A machine had enrolled after the backup. `declare-dead` and `forget` reached the catalog after it had reopened, but before `catalog restore` had returned. Both succeeded, and the machine later rejoined with its old key and ran a start.

**Cause.** The restored catalog opened with the machine's name but not its key. `forget` found no key to revoke, and the recovery then enrolled the key again. That step also undid `declare-dead`.

**Fix.** The lost enrolments are repeated before the catalog opens, with the same effect as in the recovery. This also covers a name that the backup has as forgotten, under a key that was revoked since, or under a lost cluster's key.

**Tried and dropped.** On paper: noting the key among `older_keys`. The recovery would still have undone `declare-dead`, and repeating an earlier revocation of that name could have revoked the live key too.

**Test.** `tests/contract/catalog/test_later_keys.py`.

**Cost.** One more read of the enrolments at a restore. A key that only another controller knows, or only the origin while that is away or when a loss is accepted, still arrives after the catalog has opened.

**Scripts.** `forget_just_after_restore_revokes_nothing.py`.
