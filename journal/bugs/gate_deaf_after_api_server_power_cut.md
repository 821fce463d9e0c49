# The gate controllers were deaf for ten minutes after a power cut at the API server

**Found by.** A model that tested Kubernetes.

**How it showed.** The API server's connections vanished without a reset. The Lease was renewed on new ones, but no new Pod was
seen.

**Cause.** A watch was given up only after 600 s of silence.

**Fix.** The server ends each watch after 3 s, and the client goes on from its last version. A watch that is silent for 7 s is
dead, and the objects are listed again.

**Tried and dropped.** TCP keepalive was rejected on paper, since it does not notice a proxy that still answers for a dead server.

**Test.** `test_a_watch_whose_connection_has_vanished_is_given_up` in `tests/contract/kubernetes/test_watching.py`.

**Cost.** Each gate controller makes up to one more request a second. An API server that stalls for 4 s causes a new listing.

**Scripts.** `gate_deaf_after_api_server_power_cut`.
