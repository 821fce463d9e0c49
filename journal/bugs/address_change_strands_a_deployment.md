# A machine that lost its address kept getting replicas

**Found by** a model that tried failures from public reports. Script: `address_change_strands_a_deployment`.

**How it showed.** After a lease changed its address, a machine stayed `ready` and failed every server.

**Cause.** The address was checked only at start-up.

**Fix.** An agent that misses its detected address at two looks, 10 s apart, exits and says why. The machine is then silent, and its replicas are replaced.
An address that `--host` gave may be a translated one, and so was left out at first. It is now watched once it has been the machine's own. That is noted in the credentials folder, or the next agent would take it for translated.

**Test.** `test_an_agent_does_not_go_on_without_its_address` and the next in `tests/contract/agent/test_changing_machines.py`.

**Cost.** The machine is out of use until it has the address again or gets a new `--host`. An own address that becomes a translated one takes deleting the note, as the message says.
