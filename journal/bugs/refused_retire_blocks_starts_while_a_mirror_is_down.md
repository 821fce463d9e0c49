# A refused retirement blocked starts for as long as a mirror was down

**Found by** an independent test of sites, by a model.

**How it showed.** A retirement was refused while a site was away. Once back, that site could not start the version until a mirror returned.

**Cause.** The call had left a bar in the stores, which only a new round in every store could end.

**Fix.** The usage markers are gone. A request [stands until each site has consented](../standing-consents.md). The asker consents first, and no store has a say in a consent's end.

**Test.** `a_refused_retirement_blocks_nothing_while_a_mirror_is_down` in `tests/support/simulation/absence_stories.py`.
