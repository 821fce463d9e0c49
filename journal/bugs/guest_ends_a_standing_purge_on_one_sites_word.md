# A guest ended a standing purge on the word of one site

**Found by** the suite, once other changes had shifted that story's schedule.

**How it showed.** After the asking site was removed, the purge ended as refused as soon as an absent site came back. No release had this.

**Cause.** The guest asked only the nearest trusted site. That one had been away, had no record of the proposal, and called it over.

**Fix.** A guest ends such a consent only when every trusted site says so. A ruling still needs only one.

**Test.** `a_purge_stands_after_the_askers_removal` in `tests/support/simulation/request_stories.py`.
