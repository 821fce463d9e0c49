# An HTTP route opened the machine's `/run`

**Found by** an independent test of what servers can reach, by a model.

**How it showed.** A server's script had the route `/run/predict`. The server saw Docker's socket and `/run/secrets`.

**Cause.** The route was taken for an absent path. The bare word `docker` in a script showed the socket too.

**Fix.** See [only settings give](../only-settings-give.md). Only a runtime with a `daemon` gets a daemon's sockets.

**Test.** The property test in `tests/contract/agent/test_guesses.py`.
