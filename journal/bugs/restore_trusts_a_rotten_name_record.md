# A restore believed a rotten record of a name

**Found by** a model that tested the operator's tools. Script: `restore_trusts_a_rotten_name_record`.

**How it showed.** After one bit had flipped in a name's record, a restore saved that name with other files, or dropped it without a word.

**Cause.** The record had no checksum, and nothing compared it with the catalog while both existed.

**Fix.** New records end in a checksum, which earlier releases ignore, and a record must lie under its own name's key. The audit and `verify` [write a damaged one again](repair_fails_on_damaged_name_record.md). A restore passes one over, with a notice.

**Test.** `test_a_damaged_record_of_a_name_is_not_believed_and_is_written_again` in `tests/contract/origin/test_known_damage.py`. The script also passes with `--garbled`.

**Cost.** None to speak of. Records of earlier releases have no checksum, which matters until a backup has their versions. A version whose record rots unseen and is in no backup must be published under a new tag. The lists of retirements have no checksum yet.
