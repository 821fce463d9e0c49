# A log that nobody read froze the controllers

**Found by** a model that put release 0.8.0 behind the faults of real buckets and networks.

**How it showed.** With the pipe behind standard error full, one machine's enrolment stopped all three controllers, each at its next line.

**Cause.** Only the agent wrote its log from a thread, and its queue had no bound. Every other process wrote from its event loop.

**Fix.** `logs.configure` gives every process one writing thread. Beyond 4 MiB of waiting lines it drops new ones, and later logs how many. It writes to the descriptor itself, since a blocked write through `sys.stderr` holds a lock that the interpreter needs to exit. An ending process waits two seconds for its last lines.

**Test.** `tests/contract/common/test_logs.py`.

**Cost.** One more thread in each process. One that is killed can lose the lines of its last moment.

**Scripts.** `blocked_log_freezes_the_controllers`.
