# A start was called stalled just after its fetch had ended

**Found by** polling the starts of a burst among sites. Release 0.8.0 has it too.

**How it showed.** Between the end of a healthy fetch of 12 s and the commit of `placed`, a read of the start said "machine m3 has made no progress taking up the start for 12 s". Polling every 5 ms saw that for 4 of 6 starts.

**Cause.** A controller knew when a version last advanced only while the machine's report listed work on it. Without work, it counted from the beginning of the attempt.

**Fix.** The end of a version's work counts as progress for the queued starts that name it. A start that then stands still gets its reason as before.

**A wrong guess.** The first fix counted the pin as progress. It passed its unit test, but the lab showed the reason as often as before, since a report can come between the fetch and the pin.

**Test.** `test_a_long_fetch_that_has_just_ended_is_not_called_stalled`, which failed before.
