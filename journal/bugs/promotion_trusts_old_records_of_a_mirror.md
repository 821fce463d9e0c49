# A promotion trusted old records of what a mirror has

**Found by** a model that tested promotions.

**How it showed.** `mirror promote` needed no `--force` for a mirror that was emptied while the origin was away, nor for one that lacked a version whose `--only-in` named another site. A save just after a promotion was also told that nothing can be saved "once" the mirror has the records.

**Cause.** The count came from the catalog's records of the stores, and from the promoting site's own versions.

**Fix.** The command lists the mirror's claims, compares them with every name that the fleet has taken, and looks for the files. The message says "until".

**Test.** The last four stories in `tests/support/simulation/store_stories.py`.

**Cost.** One listing, and up to 3 s of looks for files. What those do not reach counts as whole if its claim is there. The list of mirrors still shows an emptied one as `ready`.
