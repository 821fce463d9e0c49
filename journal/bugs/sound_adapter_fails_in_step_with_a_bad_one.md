# A sound adapter failed for ever in step with a bad one

**Found by** the seeded simulation of attachments, with seed 40.

**How it showed.** Two new adapters were attached to one replica. The first ended the server during the hook of the second. Both were convicted, paused equally long, and met again on each try.

**Cause.** A failed hook convicted its attachment, but did not keep it apart from other suspects.

**Fix.** One whose hook fails beside another suspect is next tried alone.

**Test.** `tests/unit/policy/scheduler/test_bad_adapters.py`.

**Cost.** It then needs a trial of 30 s before it spreads.
