# After two sites were restored at once, a retry of `--anywhere` started more replicas

**Found by** reading the code, by a model.

**How it showed.** Both sites lost the request before either could remind the other, so its key was free while its replicas ran.

**Cause.** Only the two catalogs tied the key to the starts.

**Fix.** Each such start carries a hash of its key to its machine. A request whose key has no record is first compared with the live starts, and gets those, with the rest refused. A restored site waits for its machines before it answers a recall or takes such a request.

**Test.** `a_key_that_every_site_has_lost_starts_nothing_twice` in `tests/support/simulation/restore_stories.py`.

**Cost.** `--anywhere` gets 503 for up to 15 s after a restore, and from then on each request looks through the live starts once. A guest's word for a start is not taken.
