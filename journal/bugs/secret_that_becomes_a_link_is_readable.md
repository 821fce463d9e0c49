# A hidden file that was replaced by a link could be read under root

**Found by** a model that tested the agent. Script: `secret_that_becomes_a_link_is_readable`.

**How it showed.** A server that polled the hidden name read nine or ten of ten keys, each put behind a new link.

**Cause.** The keeper vetted only that folder, and knew the hidden names only as they were at the launch.

**Fix.** It [vets the whole mounts on the way](swapped_folder_shows_until_covered.md), and looks where each hidden name leads before each answer.

**Test.** The case "a file becomes a link" in `tests/agent/test_swapped_folders.py`.

**Cost.** Three system calls for each hidden name at each opening. A name on a network file system is not followed, since a server that is down would hold up every opening. A link to a file system that is not vetted still leads to its target until that is covered.
