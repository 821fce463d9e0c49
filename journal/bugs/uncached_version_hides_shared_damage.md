# Damage did not reach every version, and a `warm` hid it

**Found by** a model that tested the clients. Scripts: `uncached_version_hides_shared_damage`, `warm_hides_damage_at_origin`.

**How it showed.** A version that no machine held stayed `saved` although it shared a lost file. Damage that a fetch for `warm` ran into was never recorded, and a new version was saved on it.

**Cause.** The audit passed damage on only to cached versions, and the scheduler heard of a failed fetch only through a waiting start.

**Fix.** The audit looks at every version that has the file. Agents report the files that any fetch, repair or look found wanting, and the leader reads those. A purged version's copy is kept while it has the last bytes of a file that another version needs.

**Test.** `test_it_reaches_a_version_that_no_machine_holds` and `test_rot_that_an_agent_has_met_is_read_and_recorded` in `tests/contract/origin/test_known_damage.py`, and `test_a_file_that_any_fetch_finds_changed_at_the_origin_is_reported` in `tests/unit/policy/agent/test_last_copies.py`.

**Cost.** Each change of damage makes the leader go through all manifests. What a `warm` finds is flagged only once the leader has read as far as the damage.
