# An agent of 0.6.0 could not fetch a whole copy from holders of its parts

**Found by** an independent test of the known issues, by a model.

**How it showed.** With the origin away and a version held only in parts, a start of the whole version on such an agent stayed queued with `origin_unavailable`.

**Cause.** A whole copy is gathered down the parts' own trees, which that release does not know.

**Fix.** While such an agent waits for a version that is held only in parts, one newer machine gathers a whole copy, and feeds it like any holder.

**Test.** `test_one_machine_gathers_the_parts_of_a_version_that_an_old_agent_waits_for` in `tests/unit/policy/test_parts.py`.

**Cost.** One more copy, only while an agent of 0.6.0 remains. It needs a newer machine with room for the whole version.
