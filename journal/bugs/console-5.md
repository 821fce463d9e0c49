# The console kept its map after a sign-out

**Found by.** A model that used the console in Chromium.

**How it showed.** After signing out from Starts, any token brought the old map back while offline.

**Cause.** The map ignored its emptying while it was hidden.

**Fix.** A sign-out clears the map's data and its canvas directly.

**Test.** `tests/system/console/test_truthfulness.py`, in Chromium: `test_signing_out_leaves_no_map`.

**Cost.** None.

**Scripts.** `console-5`, which has no script.
