# A strict umask hid the copy from its server

**Found by** a model that tested the agent. Script: `strict_umask_hides_the_copy`.

**How it showed.** Under the umask 077, a server that gave up root could not read its copy.

**Cause.** The folders above its mounts were made under that umask.

**Fix.** They are made under 022.

**Test.** `test_a_server_that_gives_up_root_reads_its_copy_whatever_the_umask` in `tests/agent/test_hiding.py`.

**Cost.** None.
