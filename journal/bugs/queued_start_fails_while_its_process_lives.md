# A queued start was `failed` while its prestarted process lived

**Found by.** A model that read the code.

**How it showed.** A start that stalled, was rejected or was given up by its deployment went from `queued` to `failed` in one commit.

**Cause.** Only a stop waited for the agent's word.

**Fix.** A stall and a deployment's giving up go the way of a stop, with the failure on record. A rejection could not: the report that
brought it would have passed for the word that the process had gone. So an agent reports a rejection only once it has.

**Test.** `tests/unit/policy/scheduler/test_prestart_times.py`, and
`test_a_queued_start_is_rejected_only_once_its_prestarted_process_has_gone`.

**Cost.** A rejected start moves after the kill, not beside it. On a silent machine such a start stays `stopping`. A start that has moved
still does not wait for the process that it left behind.
