# A worker that ignored SIGTERM held up a relaunch

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** With the catalog away and a `stop_grace` of 30 s, the new server came after 30.3 s.

**Cause.** A dead server's workers got the whole grace period, which is meant for requests in flight.

**Fix.** After an unasked exit they get 3 s. The next run still waits until they have gone.

**Test.** `test_a_dead_servers_worker_does_not_get_the_whole_grace`.

**Cost.** Such workers have less time to tidy up.
