# A comparison in the gate controller's evictions was always true

**Found by.** A model that read the code.

**How it showed.** It never showed. `_is_under_way` compared a string with an enum by identity, so every live start counted as under way, also one that only waited.

**Cause and fix.** The behaviour was right, and the intent was wrong. A start that lacks room or needs a repair is turned down at once, so it is not live.
One that waits has room, as when another fetch brings its file, and its Pod must not be evicted or count against a budget. The code now says only that.

**Test.** `test_a_pod_that_waits_for_a_shared_file_has_room_and_stays`. It passes on the old code, and fails if the comparison is made as it was meant.

**Cost.** None.

**Scripts.** None.
