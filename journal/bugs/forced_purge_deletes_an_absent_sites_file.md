# A forced purge deleted a file that an absent site's version shared

**Found by** an independent test of other tests' leads, by a model. Script: `forced_purge_deletes_an_absent_sites_file`.

**How it showed.** The origin had lost that version's claim and hold, and the purging site had never heard of it. No disk had the file afterwards.

**Cause.** A lost claim was noticed only for names that this site knew.

**Fix.** While a site is away, a file goes only if the fleet's register is whole and has no name whose files are unknown, and if the sites that answer are a majority, which has every saved name. Otherwise the files stay, and `purge` says to repeat it.

**Test.** `tests/contract/origin/test_absent_sites_files.py`.

**Cost.** Such a purge reads the register's 16 shelves, and frees nothing in a minority.

**Script.** It has the junior of two sites save alone, which is now refused. A copy with the two sites swapped makes the same check.
