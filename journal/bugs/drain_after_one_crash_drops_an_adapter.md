# After one crash, a drain left a sound adapter on no replica

**Found by.** An independent test of the fixes for adapters, by a model.

**How it showed.** For 15 minutes after its server had been killed, the adapter did not move from a drained replica to the only other.

**Cause.** The fix of `bad_adapter_ends_every_replica` kept a watched adapter from the last replica, whatever the cause of the move.

**Fix.** A sound server that is being stopped hands it over. After the loss of a machine it still waits for a second replica.

**Test.** `test_after_one_crash_a_sound_server_still_hands_its_adapter_to_the_last_replica`.

**Cost.** None that is known.
