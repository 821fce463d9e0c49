# In a site that was cut off, `retain` and `team` blamed the catalog

**Found by** an independent test of sites, by a model.

**How it showed.** Both calls got "no answer in time" after 6 s, although the change was committed.

**Cause.** They waited 2 s and then 4 s for the origin, so the call's deadline came before the error that says so.

**Fix.** The wait for the origin's record ends before the deadline of any call, and the error names the sites that have not heard.

**Test.** `test_a_site_that_is_cut_off_says_who_has_not_heard_of_a_setting` in `tests/system/sites/test_retention.py`.
