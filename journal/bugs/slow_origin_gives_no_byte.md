# A slow origin gave no byte

**Found by** a model that tested transfers. Script: `slow_origin_gives_no_byte`.

**How it showed.** On an origin throttled to 1 MB/s, sixteen fetches kept nothing of 117 MB in two minutes.

**Cause.** A read showed progress only in pieces of 256 KiB, so a slow one looked dead and was begun again.

**Fix.** A range comes in about 128 pieces, of 16 KiB or more.

**Test.** `test_a_slow_range_shows_progress_long_before_its_end` in `tests/contract/origin/test_slow_ranges.py`.

**Cost.** More pieces for the first ranges of a fetch. Later ones come in one buffer, as before.
