# An old disk revived a consent that had been given back

**Found by** an independent test of consents, by a model.

**How it showed.** A site took a version up again and was cut off. The asker's only controller came back from a snapshot, and its rule deleted the files that the site served.

**Cause.** A proposal is void only in a new generation, and an old disk keeps its generation. No release had this.

**Fix.** Before a rule's decision, the asker reads the absent sites' lists at the origin, and ends a proposal whose consent one of them shows as ended. An operator's standing `retire` is not checked in this way; it deletes nothing.

**Test.** The story `an_askers_old_disk_revives_no_consent_that_was_given_back` in `tests/support/simulation/absence_stories.py`.
