# Servers that were draining returned to the endpoints after a restore

**Found by** reading the code, by a model.

**How it showed.** They were adopted as running, and got traffic until somebody set their deployment, even if they had been rolled back.

**Cause.** Only the lost catalog knew that they had been stopped.

**Fix.** The agent notes a drain with the server's keeper, and reports it once its orders no longer show it. The server is then never listed, and is stopped with a new drain.

**Test.** `test_a_server_that_was_draining_never_serves_again` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** One more note for each drain. An agent of 0.7.0 keeps none.
