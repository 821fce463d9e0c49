# An heir's restore took on what the old cluster did after its return

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A cluster that had been taken over came back, purged a version for itself and set a rule of `retain`. After its next restore the heir had both, and the rule deleted a version that only the heir had published.

**Cause.** Every recovery merged the predecessors' present lists, and counted their claims as its own. Nothing said where the inheritance ended.

**Fix.** An heir notes each inherited version as its own and secures its list before it marks the predecessor as taken over. From that mark on, no recovery or repeated takeover reads the predecessor's decisions or saves its versions.

**Test.** `an_heirs_restore_takes_on_nothing_that_its_predecessor_did_later` in `tests/support/simulation/fleet_stories.py`.

**Cost.** A takeover writes one empty object at the origin for each version.
