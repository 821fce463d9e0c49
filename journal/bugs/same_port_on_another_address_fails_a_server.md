# A program on the same port of another address got a sound server refused

**Found by** a full run of the tests of 0.9.0, in which `test_nor_for_a_stranger_that_is_as_unreadable` failed once.

**How it showed.** The probe said that a stranger had taken the port of the process that did have it.

**Cause.** `Probe._check_owner` took every listener on the port's number for a rival, whatever its address. Other tests listen on other loopback addresses, and now and then drew the same number. That run's table of sockets was not kept, so this is the cause that reproduces the failure, and not one that was seen in it. An empty table was blamed on a stranger too.

**Fix.** Only listeners whose address overlaps the one that the server was told to use are rivals. If there is none, the probe says that nothing listens.

**Test.** `test_a_program_on_the_same_port_of_another_address_is_no_stranger` in `tests/contract/agent/test_changing_machines.py`.
