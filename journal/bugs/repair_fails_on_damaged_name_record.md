# A repair failed on the name's damaged record

**Found by** a model that tested the clients. Script: `repair_fails_on_damaged_name_record`.

**How it showed.** After all of the origin's files were cut to nothing, publishing the version again failed with "cannot read the origin's record".

**Cause.** A repair claimed the name as a first publish does, and could neither read nor create the record.

**Fix.** The catalog has the manifest, so every examination of a version, a repair's included, writes a lost or damaged record again. It deletes one only after a listing has borne out what was read.

**Test.** `test_a_damaged_record_of_a_name_is_not_believed_and_is_written_again` in `tests/contract/origin/test_known_damage.py`.

**Cost.** One more request for each version that is examined.
