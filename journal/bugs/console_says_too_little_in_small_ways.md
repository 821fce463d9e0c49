# The console confused in seven small ways

**Found by** a model that used the console in a browser.

**How it showed.** Servers outnumbered replicas with no word on why. Attachments beyond the fifth vanished. Disks held "671 MB in 0 copies". One refusal hid a live burst's percentage. The fleet named no site. At 1,024 pixels one tile sat alone, and on a phone a half-empty map hid the bursts.

**Cause.** The figures were right but unexplained, and the tiles and the map had sizes that ignored their content.

**Fix.** The page says "in 1 replica", "and 3 more", "and 3 fetches", "50% · 1 failed" and "Site paris". Tiles fill their rows. On a phone the bursts come first and the map is as high as its racks.

**Test.** The last four in `tests/system/console/test_layout.py`, and two in `test_alarms.py` beside it.

**Cost.** None.
