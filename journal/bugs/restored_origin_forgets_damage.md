# Known damage was cleared without proof

**Found by** a model that tested the clients. Scripts: `restored_origin_forgets_damage`, `leader_clears_what_verify_found`.

**How it showed.** `origin_changed` ended with no upload and no read, after a backup of the origin was put back, or when the leader had once read the file right.

**Cause.** The catalog trusted the marks at the origin to remember, and the leader trusted its earlier verdict for an unchanged date.

**Fix.** A file on record as damaged passes only by a fresh read, or by a copy whose id is later than the finding (`Damage.newest`). A record that is full puts all of the version's files under that rule. A new version is saved only after the marks of its damaged files have been made again.

**Test.** The first four tests in `tests/contract/origin/test_known_damage.py`.

**Cost.** Each version that shares a file reads it again when it is put back. A leader of 0.5.0 drops the new field, which only causes a read.
