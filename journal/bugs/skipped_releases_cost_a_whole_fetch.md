# A distant site that had skipped releases fetched the newest whole

**Found by** an independent test of slow starts, by a model.

**How it showed.** A site that was 300 ms away skipped twelve tiny releases of 30 MB. It took in 30.6 MB for the next, and the reload took 21.9 s.

**Cause.** The site imports the skipped releases one after another, and the start goes ahead after 4 s. When the chain was complete, nothing had the machine's advice or orders worked out again.

**Fix.** The catalog's image notes each base that a delta names before it is known. When such a base is saved, the holders of the copies that lead to it are reviewed and get new orders, which also spare the base from eviction. An ordinary publish reviews nobody.

**Test.** `test_releases_that_a_site_learns_of_after_the_start_still_lead_on_from_its_base` in `tests/unit/policy/test_rebuilding.py`.
