# A frozen folder kept the blocks of deleted files

**Found by** a model that tried to break the agent's fixes. Script: `frozen_folder_keeps_deleted_files`. No release had it.

**How it showed.** A file of 200 MB was deleted beside a hidden one, and its room came free only when the server ended.

**Cause.** Each entry of a frozen folder is a mount.

**Fix.** The keeper takes away the mount of a deleted file of 1 MiB or more. A smaller or a replaced one stays, since the server would otherwise lose a file such as `/etc/resolv.conf` for good.

**Test.** `test_a_server_lets_go_of_a_large_file_that_is_deleted_in_a_frozen_folder` in `tests/agent/test_replaced_secrets.py`.

**Cost.** A replaced file's old blocks still stay until the server ends. In a read-only folder the deleted file leaves an entry that only root can open, and that is empty.
