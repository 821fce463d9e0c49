# Vetting whole mounts stopped a root server on a slow share, and refused it ordinary files

**Found by** a model that tried to break the agent's fixes. Scripts: `slow_share_stops_every_opening`, `vetting_refuses_ordinary_files`. No release had them.

**How it showed.** With a folder of a share hidden, one slow opening there held up all others until the server failed its health checks. A server that had given up root was refused its own file on a share that squashes root.
A file with another program's lease was refused, and a server could often take no lease on a new file.

**Cause.** [The keeper vets whole mounts](swapped_folder_shows_until_covered.md), and Linux opens each file once more for it: as root, one at a time, and with `O_NONBLOCK`. The keeper closed that descriptor only after its answer.

**Fix.** Only local kinds of file system are vetted, by a list of those. A secret on any other is treated as it is without root. The keeper's opening waits for a lease, and it closes the file before it answers.

**Test.** `test_leases_work_on_a_vetted_mount` and `test_a_share_is_neither_vetted_nor_looked_at_for_each_opening` in `tests/agent/test_swapped_folders.py`.

**Cost.** On a share, a hidden folder that is replaced shows until it is covered, and a hidden file's folder is frozen under root too. While a lease is awaited, the server's other openings wait as well.
