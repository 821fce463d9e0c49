# `pull` from a bucket refused a named token with the role `read`

**Found by** an independent test of the clients, by a model.

**How it showed.** A user with the bucket's keys was told that `pull` needs the role `publish`.

**Cause.** The client asked for a pass for every named token, and only Weightline's own origin takes one.

**Fix.** With a bucket as the origin, a role that gets no pass goes on without one. It still asks, since a mirror may be an own origin.

**Test.** `test_only_the_own_origin_needs_a_role_that_gets_a_pass` in `tests/contract/client/test_following_files.py`.

**Scripts.** `pull_from_a_bucket_refuses_a_named_reader`
