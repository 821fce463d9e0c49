# A passing 404 was remembered as wrong bytes

**Found by** a model that read the code, and reproduced in a test by another.

**How it showed.** A doubtful object was missing for a moment while it was being read. Its version stayed flagged after it was back, until a `verify` or another leader read it.

**Cause.** The verdict of a read is kept for as long as the object's ETag and date stay, and a missing range gave the same verdict as a wrong one.

**Fix.** Only wrong bytes are remembered.

**Test.** `test_a_404_in_the_midst_of_a_read_is_not_remembered_as_wrong_bytes` in `tests/contract/origin/test_known_damage.py`.

**Cost.** An object that always lacks one range is read up to there at each look.
