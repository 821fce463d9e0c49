# In a guest, a holder that peers could not reach stalled their fetches

**Found by** an independent test of gateways and `anywhere`, by a model. Script: `guest_hangs_on_an_unreachable_peer`.

**How it showed.** A second start stayed `queued`, although the gateway and the origin were well.

**Cause.** A version that the site holds gets no gateway in its plan, and a guest has no origin to turn to.

**Fix.** Each of a guest's routes has gateways as its last resort, which a machine takes once its peers have given nothing for 5 s.

**Test.** `test_a_guest_turns_to_a_gateway_once_its_own_holder_has_given_nothing_for_a_while` in `tests/unit/policy/sites/test_site_feeds.py`.

**Cost.** Several copies may then enter the guest. Agents of 0.7.0 do not take that way.
