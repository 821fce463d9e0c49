# A server kept deleted shared memory allocated

**Found by** a model that tested against others' specifications. Script: `server_keeps_deleted_shared_memory`.

**How it showed.** Another program's deleted file in `/dev/shm` kept its memory until a server stopped.

**Cause.** The server had a bind mount of it.

**Fix.** The server's parent takes such mounts away within a second.

**Test.** `test_a_server_lets_go_of_shared_memory_that_its_owner_deletes` in `tests/agent/test_hiding.py`.

**Cost.** None. A file that is made again under that name is not shown to the server.
