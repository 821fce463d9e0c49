# A later mount gave a running server another team's copy

**Found by** an independent test of what servers can reach, by a model.

**How it showed.** The owner of a `pin` mounted its copy read-only below a script's folder. A running server read it and overwrote it.

**Cause.** Shown folders followed the machine's mounts. A bind arrives writable, since a remount does not propagate. For the same reason a read-only file that the machine replaced came back writable.

**Fix.** Shown folders are private mounts, and the table is read again once they are. A replaced file is made read-only elsewhere first.

**Test.** The property test, and `test_a_read_only_file_that_the_machine_replaces_stays_read_only`, in `tests/contract/agent/test_guesses.py`.
