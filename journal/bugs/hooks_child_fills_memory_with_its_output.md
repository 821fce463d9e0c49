# The output of a hook's background process piled up in memory

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** A worker that a hook left running wrote 300 MB. None reached the log, and all stayed in memory.

**Cause.** A hook wrote to a memory file, which nobody read or freed after its exit.

**Fix.** A hook writes to a pipe, which a thread relays to the log until its last writer has gone.

**Test.** `test_what_a_hook_leaves_running_writes_to_the_log`.

**Cost.** None.
