# Machines that waited to be registered were called silent

**Found by** `bench.control_plane.full_site --machines 10000 --controllers 5`, and by reading the rule for arrivals.

**How it showed.** In a first join, 1,420 healthy machines were called silent, and 845 in another run. And after an outage, a stream of 50 returning machines a second
put off the notice of a dead one for as long as it lasted, which is 40 s for 2,000.

**Cause.** An agent that tires of waiting for its registration asks again. Its first request is then committed while its second is in line, and a machine
on record had four seconds to be welcomed. Every silence that was looked at in the second run was of this kind.

**Fix.** Controllers tell each other whose heartbeats come from the line, and those machines are not silent. So only handshakes still need the rule for arrivals,
which now ends after 8 s. See [full-site](../full-site.md#the-line).

**Test.** `tests/unit/policy/test_telemetry.py` and `tests/unit/controller/test_heartbeats.py`.

**Cost.** A machine that dies in the line is noticed after 4 s, or after 10 s if it is new.
