# A call that had timed out undid a later, acknowledged one

**Found by.** A model that tested the clients.

**How it showed.** An autoscaler that was cut off gave up on `replicas=1`, and later had `replicas=4` acknowledged. Twelve seconds
on, the count was 1.

**Cause.** The client shut its socket down, and the kernel went on sending the request. Its key had never reached a controller, so
the late copy looked new.

**Fix.** A connection with a call under way has `SO_LINGER` 0, so closing it, or the process's death, drops what is unsent. That
does not reach a copy in a proxy or a paused controller. So the client also keeps the keys of changes with an unknown outcome, and
before its next start or change it deletes a deployment that cannot exist under each. The leader records that refusal, and refuses
the late copy as another request under a used key. Controllers of 0.5.0 do the same.

**Tried and dropped.** Resetting every connection, idle ones too, filled the logs of the tests' servers with errors.

**Test.** `tests/contract/client/test_giving_up.py` for the reset, and `tests/system/api/test_outcomes.py` for a copy that is delivered late.

**Cost.** One more write after each call that was given up. A copy held by a proxy can still undo a call that a later process
makes.

**Scripts.** `timed_out_scale_undoes_later_one`.
