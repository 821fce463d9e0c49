# A queued start was `stopped` while its prestarted process lived

**Found by** a reading of the code, by a model.

**How it showed.** A stop ended a queued start in its own commit, and freed its GPUs.

**Cause.** A queued start was taken to have no process.

**Fix.** On a machine whose runtime prestarts, it is `stopping` until the agent says that the process has gone.

**Test.** `tests/unit/policy/scheduler/test_prestart_times.py`.

**Cost.** Such a stop takes one exchange with the agent, and waits for a silent machine. A queued start that fails or moves still does so at once, since a `stopping` in between would end the clients' waits without the failure's reason.
