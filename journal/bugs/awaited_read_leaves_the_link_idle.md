# A read that a start waited for began on one connection

**Found by** a model that played streams of releases among narrow sites. Script: `awaited_read_leaves_the_link_idle`.

**How it showed.** Where one connection is slow, a start waited over three times as long for its victim to be read as a fetch of that size took.

**Cause.** Every read for an eviction began with one range in flight, so as not to crowd out fetches, even if a start was waiting for it.

**Fix.** A read that a start waits for has all 16 ranges at once, and does not queue behind one that nobody waits for. Most stores are [no longer read](../evidence.md).

**Test.** `test_a_proof_has_one_range_in_flight_while_its_machine_fetches_unless_a_start_waits` in `tests/contract/transfer/test_proof_traffic.py`.

**Cost.** At a store that must be read whole, such reads compete with other machines' fetches.
