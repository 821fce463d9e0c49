# A server that never opened its port was an endpoint

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** It printed its ready text and hung. A minute later it was still listed.

**Cause.** With `ready.stdout`, a refused connection passed until the server had listened once, with no limit of time.

**Fix.** A server with a port is ready only once it has printed its text and listens. `ready_timeout` covers both.

**Test.** `test_its_text_makes_no_server_ready_before_it_listens`.

**Cost.** A runtime that names `{port}` and never listens there no longer comes to run.
