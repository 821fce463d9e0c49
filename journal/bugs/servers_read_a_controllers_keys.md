# Servers could read the keys of a controller on their host

**Found by** a model that read the systemd units. It has no script.

**How it showed.** It was found by reading: all three units run as one user, and nothing hid the controller's folder. A test then read a file there.

**Cause.** Only the agent's own secrets were hidden.

**Fix.** The folders that the other two units keep beside the agent's are hidden too. So is the controller's cache, where a later tester saw that a server could replace the etcd program. Any other must be listed in `hide`.

**Test.** `test_a_server_cannot_read_the_keys_of_a_controller_on_its_host` and the next in `tests/agent/test_hiding.py`.

**Cost.** None.
