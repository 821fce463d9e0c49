# A roll relied on a server that hung as soon as it was ready

**Found by** a model that read the code, and then shown by the test below on a real cluster.

**How it showed.** A lone replica was rolled to a server that answers one probe and hangs. The old replica was stopped, and nothing served.

**Cause.** A roll relied on a replica after 3 s, but its first health check takes until 7 s to fail.

**Fix.** The agent reports a server as unchecked until that check has ended, and a roll waits for it.

**Test.** `test_a_roll_does_not_rely_on_a_server_that_hangs_as_soon_as_it_is_ready` in `tests/system/client/test_deployment_calls.py`.

**Cost.** One more report for each server with a port. Agents of 0.5.0 do not send the field, so their servers are relied on as before.
