# The fault suite asked a stream for events from before it began

**Found by** the fault suite, on seed 8304 with `--hosts --stubborn --disasters`.

**How it showed.** Two `stream_broken`, for starts that began and ended 0.2 s before the stream was opened again after a restore. A new stream begins at the present, so it owed no event for them.

**Cause.** The check dated a start by its first sighting. These two were first listed in the closing census, two minutes after their end.

**Fix.** A start that no client saw alive, and whose server did nothing after the stream began, is dated by its own `ended_at`. The check also became stricter: it now asks for an event
whenever a start was requested, or was seen in an earlier state, after the stream began. Before, a start that was known within 5 s of that moment owed none at all.

**Tried and dropped.** Running the seed again to get the record back, which had been lost. That run had no such start, and is clean by the old check and the new. So the cause rests on the first reading of the record, and on the test.

**Test.** `tests/unit/fault_checks/test_missed_events.py`. The old check fails three of its cases: one by a false alarm, and two by a miss.

**Cost.** None for the product.

**Scripts.** None.
