# An outgoing connection took a server's port

**Found by** a model that tried the limits that the journal admitted. Script: `outgoing_connection_takes_servers_port`.

**How it showed.** With `ip_local_port_range` at 1024 65535, 5 of 16 loading servers lost their ports to another program's connections.

**Cause.** The port stays free until the server binds it.

**Fix.** Reserved ports are now preferred. Failing those, the agent takes ports of the parity that Linux gives to connections only once the other half of the range has run out. Keeping a socket bound was not done, since a server without `SO_REUSEADDR` would then always fail.

**Test.** The second case in `tests/contract/agent/test_ports.py`.

**Cost.** Half as many ports on such a machine. A program that binds port 0, or that uses up half the range, can still take one unless they are reserved.
