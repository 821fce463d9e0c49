# `weightline bench` could ignore a Ctrl-C

**Found by.** The project's own suite, in one full run of three.

**How it showed.** `test_ctrl_c_leaves_nothing_behind` timed out. The process had a handler for SIGINT and no signal pending, and
its main thread still waited for the workload's next event.

**Cause.** Python raises `KeyboardInterrupt` once. It drops one that is raised inside a finaliser, and a signal that is delivered to
another thread does not wake the main thread from a wait. Both repeat at will. Which of them struck in that run is not known, since
the test does not keep the program's output.

**Fix.** `lab/interrupts.py` learns of each signal through Python's wake-up pipe, and then reminds the main thread twice a second until
the interrupt is being handled. `demo`, `bench` and the benchmarks all get this through `scratch_folder`.

**Tried and dropped.** Both were dropped on paper. Short waits in the player would have mended only that one wait. Sending SIGINT
again would have cut short the removal of a run's versions from an existing cluster.

**Test.** `tests/system/lab/test_interrupts.py`.

**Cost.** One sleeping thread during a lab run.

**Scripts.** None.
