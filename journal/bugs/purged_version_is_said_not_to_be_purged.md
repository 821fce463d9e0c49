# A repeated purge said that the version was not purged

**Found by** an independent test of the core, by a model.

**How it showed.** While another site was away, the repeat got 409 for lack of its consent.

**Cause.** Consent was required again, although the fleet had ruled.

**Fix.** A repeat goes on without it, names the site as unheard, and spares whatever that site is not known to have purged.

**Test.** `a_purge_can_be_repeated_while_a_site_is_away` in `tests/support/simulation/purge_stories.py`.

**Cost.** None.
