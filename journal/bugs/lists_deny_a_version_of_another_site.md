# Lists said that there is no such version, of one that another site had saved

**Found by** an independent test of gateways and `anywhere`, by a model. Script: `lists_deny_a_version_of_another_site`.

**How it showed.** `copies` and `starts --version` denied a version that `versions` listed.

**Cause.** The notice went by the versions that the site had imported.

**Fix.** It is given only if the name is not on record as taken, the catalog is not recovering, and every trusted site is in touch. A guest never gives it.

**Test.** `no_site_denies_a_version_of_which_it_has_heard` in `tests/simulation/test_asking_stories.py`.

**Cost.** A mistyped version gets no notice during a cut, or in a guest.
