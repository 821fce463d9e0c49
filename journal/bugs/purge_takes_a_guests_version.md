# An unforced purge took a version that a guest served

**Found by** an independent test of the known issues, by a model.

**How it showed.** A retirement and a purge succeeded while a reachable guest's deployment served the version.

**Cause.** Guests were asked only on behalf of a retention rule.

**Fix.** Every guest that the version admits must [consent](../standing-consents.md). It can only delay or refuse, and `--force` overrules it.

**Test.** `a_guest_keeps_what_it_needs_until_it_is_overruled` in `tests/support/simulation/absence_stories.py`.
