# A hidden file that was replaced by a link could be read under root

**Found by** a model that tested the agent. Script: `secret_that_becomes_a_link_is_readable`.

**How it showed.** A server that polled the hidden name read nine or ten of ten keys, each put behind a new link.

**Cause.** The keeper vetted only that folder, and knew the hidden names only as they were at the launch.

**Fix.** It [vets the whole mounts on the way](swapped_folder_shows_until_covered.md), and looks where each hidden name leads before each answer.

**Second fix.** A link to another file system still led to its target until that was covered, and a polling server on a real cluster read 18 of 50 keys. The keeper now marks every local mount that is there at the launch, and the server read none.
It leaves out what lies below a share, and other overlays, since a look at those could hang.

**Test.** The case "a file becomes a link", `test_a_file_that_becomes_a_link_to_another_file_system_cannot_be_opened` and `test_other_mounts_are_vetted_unless_a_look_at_them_could_hang` in `tests/agent/test_swapped_folders.py`.

**Cost.** Three system calls for each hidden name at each opening. A name on a network file system is not followed, since a server that is down would hold up every opening. Files on other local disks now wait for the keeper too, for about 200 µs each. A link to a share, a later mount or another overlay still leads to its target until that is covered.
