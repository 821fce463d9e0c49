# A root server read a deleted file in a frozen folder as empty

**Found by** a model that tested the agent. Script: `deleted_file_reads_as_empty_to_a_root_server`.

**How it showed.** A file of 2 MB beside a hidden link was deleted and written again. The server could open that name, and read nothing.

**Cause.** [Letting go of the file](frozen_folder_keeps_deleted_files.md) left the empty entry beneath its mount, since the folder is read-only. Its mode stops only an ordinary user.

**Fix.** A thread with mounts of its own deletes the entry, and Linux then takes the server's mount away in the same step. A socket for an entry lost, since listings would call the file one.

**Test.** `test_a_server_lets_go_of_a_large_file_that_is_deleted_in_a_frozen_folder` in `tests/agent/test_replaced_secrets.py` now waits for the name to go.

**Cost.** The server sees no such file until it is started again.
