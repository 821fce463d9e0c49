# Every version that a full mirror lacked was read again every five minutes

**Found by** an independent test of the system's limits, by a model, from the code.

**How it showed.** In a simulation, a mirror that refused 100 versions was offered each of them again and again.

**Cause.** The pause between tries belonged to the version, and nothing counted a store's refusals.

**Fix.** A store that has refused 16 versions in a row is offered one at a time, after pauses that grow to a minute. Once it takes one, the others follow at once.

**Test.** The story `a_full_mirror_is_offered_few_versions` in `tests/simulation/test_upkeep_stories.py`.
