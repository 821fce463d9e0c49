# Without namespaces, a dead name server kept the catalog closed

**Found by** a model that reproduced what the journal admitted.

**How it showed.** The controllers were known by name and could not call `unshare`. With the first name server down, the catalog was still closed 100 s after a restart.

**Cause.** etcd then ran without its own hosts file, and its look-up of 5 s outlasted the 1.5 s that it gives a connection.

**Fix.** In that case alone, etcd uses the C library's resolver, with a limit of a second for each try. The script's three controllers then voted after 42 s, on an overloaded machine.

**Test.** `test_a_command_that_cannot_be_given_the_file_soon_leaves_a_silent_name_server` in `tests/contract/catalog/test_hosts.py` shows the setting. Only the script shows its effect.

**Cost.** It covers one dead name server, and an etcd that is linked with the C library, as Debian's is. A static etcd ignores the setting; for it, `options timeout:1` in `/etc/resolv.conf` should do the same, which was not tried.

**Scripts.** `name_server_down_without_namespaces`
