# A founder that had returned under another name spread its own retirements

**Found by** a model that followed up the test of the operator's tools, in the simulation of sites.

**How it showed.** It retired a version while it was removed, joined again under a new name, and later invited a site. The fleet then had the version as retired.

**Cause.** A founder turns its retirements into rulings when it admits a site. It was known by its first tenure, which a new name has too.

**Fix.** A site that is junior to a removed one does not count as the founder.

**Test.** `a_founder_that_returns_under_another_name_no_longer_retires_for_all` in `tests/support/simulation/purge_stories.py`.

**Cost.** None that is known.
