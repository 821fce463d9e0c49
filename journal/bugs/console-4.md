# A link to one machine's starts showed others' too

**Found by.** A model that used the console in Chromium.

**How it showed.** The starts of `m1` included those of `m10`, and likewise for versions.

**Cause.** Links used the search for parts of words.

**Fix.** The search knows exact words such as `machine=m1`, and links use them.

**Test.** `tests/system/console/test_truthfulness.py`, in Chromium: `test_a_link_leads_to_exactly_its_starts`.

**Cost.** None.

**Scripts.** `console-4`, which has no script.
