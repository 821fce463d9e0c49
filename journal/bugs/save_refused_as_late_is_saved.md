# A save that was refused as late took its name

**Found by** a model that tested publishing.

**How it showed.** A proxy delivered a `PUT /v1/versions/chat:v2` after its `valid:` key had run out. It got 409 `out_of_time`, yet the next read saved it, and a publish of the right bytes got `version_conflict` for good.

**Cause.** The name is claimed at the origin before the leader sees the call, and whoever meets a claim commits it. The checks before the claim left out the key's time. They also only looked at the key, so it could be used up between the look and the claim.

**Fix.** Before the claim, the leader judges the key and reserves it for that version. The commit is then never refused for its key. Until the version is saved, another write under the key gets 503 `save_begun`, because a 409 would say that the save has landed or never will. Any other refusal after the claim, such as that of a hold which a purge took, is a 503. A save of a version that is saved already takes its key too.

**Tried and dropped.** Sending the step under the call's own key. A copy of the call that reached a controller of 0.5.0 would then get `key_conflict` after its claim. The step is an empty stop under another key, which a leader of 0.5.0 commits without effect.

**Test.** `tests/system/api/test_given_up_keys.py`.

**Cost.** A save with a key takes one more commit. A save that was cut off after the reservation cannot be given up, only finished. One that the leader accepted just before `UNTIL` may become visible after it. `Submit` and `Request` have a new field, which 0.5.0 ignores, so its leader reserves nothing.

**Scripts.** `save_refused_as_late_is_saved`
