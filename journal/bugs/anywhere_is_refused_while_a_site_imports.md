# `anywhere` called a well site unreachable while that imported the version

**Found by** an independent test of gateways and `anywhere`, by a model. Script: `anywhere_is_refused_while_a_site_imports`.

**How it showed.** A site that had skipped nine deltas was said not to answer, and the start was refused.

**Cause.** Its offer waited for the import of every skipped release, which outlasted the 1.5 s for an offer.

**Fix.** An offer waits half a second. It is then made if the version itself is known. Otherwise the site says that it has yet to import it, and replicas with no other place stay queued for up to a minute.

**Test.** `a_site_that_is_slow_to_import_is_waited_for` in `tests/simulation/test_asking_stories.py`.

**Cost.** A start that comes before the skipped releases are known may fetch the whole version.
