# A bucket that was slow or failed to join an upload's parts ended the publish

**Found by** a model that put release 0.8.0 behind the faults of real buckets and networks.

**How it showed.** A store that took 35 s to join the parts got the file five times, and the publish then blamed the origin's URL. One error under the status 200, or one `400 ThrottlingException`, ended a publish at once.

**Cause.** After 30 s of silence obstore asked again, and the store answered that it had no such upload. Nothing looked whether the object was there. The other two answers were not known to be passing.

**Fix.** After any failure that follows the last part, the publisher looks for the object, whose key no other upload uses. After silence it keeps looking for five minutes, and ten seconds more for each GB. The other two answers count as passing. A link to an object in place also records that the requester pays, which nodes had to be told separately.

**Test.** The last three in `tests/contract/publish/test_replies.py`.

**Cost.** Those two answers cost the file's upload once more, since [obstore cannot send one part again](../throttling.md#not-chosen). obstore also aborts the upload after a minute of silence, and a store that obeys that while it is joining costs the whole wait and another upload.

**Scripts.** `slow_completion_fails_a_publish`, `error_under_status_200_ends_a_publish`.
