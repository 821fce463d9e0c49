# A hidden file showed once it was replaced

**Found by** a model that tested the agent. Script: `hidden_file_shows_once_replaced`.

**How it showed.** A running server read the runtimes file, the configuration and a key after each was saved by renaming.

**Cause.** Linux drops a mount whose file is replaced from another namespace.

**Fix.** There are two defences, in `agent/launcher/hiding.py`. If the server cannot write to the file's folder, as with `/etc/weightline` under the unit, it gets that folder as it was at the launch, which leaves no gap.
And the server's parent shares its mounts, and covers whatever takes a hidden name, on an inotify event or within a second. That also covers entries that are made later, and a store that is made again. If it cannot, it kills the server.
Freezing every such folder was not done: servers write beside a runtimes file, as the manual allows, and would lose that. Landlock can only allow, so it has the same effect on every ancestor.

**Test.** `tests/agent/test_hiding.py`: `test_a_secret_in_a_folder_that_the_server_cannot_write_never_shows_while_it_is_replaced` and `test_what_takes_a_hidden_name_under_a_running_server_is_hidden_too`.

**Cost.** A thread in each confined server's keeper. A frozen folder misses later entries. In a folder that the server can write to, a replaced file is still in view until the keeper has reacted, so a server that polls for it can win.
