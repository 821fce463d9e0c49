# A repair ignored a sound file with the same bytes on its own disk

**Found by** a model that tested a machine's store. Script: `repair_ignores_a_sound_twin`.

**How it showed.** Two versions on one machine each had a private file with the same bytes, which the origin had lost. One of the two rotted. Every repair and start of its version failed with `origin_changed`.

**Cause.** A fetch copied a file from another version only if the staged file was empty.

**Fix.** If the staged file is wrong and the other one is right, that one is copied over it. Both are hashed first, since the staged file may have the last good bytes.

**Test.** `test_a_repair_keeps_whichever_private_file_is_right_if_the_origin_has_none` in `tests/system/agent/test_real_store.py`.

**Cost.** A repair or a resumed fetch reads such a file once more, and its twin too if it is wrong. That was not measured.
