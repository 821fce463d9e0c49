# A gateway's 404 made an object in place count as lost

**Found by** a model that tested the sources. Script: `gateway_404_flags_files_in_place`.

**How it showed.** A proxy in front of an `--in-place` bucket answered 404 for a few seconds. A start failed with `origin_changed`, and the version was flagged.

**Cause.** Any 404 meant that the object was gone, and for such a bucket no listing bears that out.

**Fix.** There, a 404 counts only with the store's own error code in its body. Any other is an outage.

**Test.** `test_an_object_in_place_is_lost_only_if_its_store_says_so` in `tests/contract/origin/test_known_damage.py`.

**Cost.** A store that sends no such code never has a lost object flagged. The object still passes no check.
