# A source was read from the origin's account

**Found by.** A model that tested the connectors.

**How it showed.** With a container `models` in two Azure accounts, a publish saved the origin's account's files, though the
variables named the other.

**Cause.** A source in a bucket with the origin's name took the origin's options, which win over variables.

**Fix.** The options apply only if the variables name no other endpoint or account.

**Test.** `tests/publish`, with two S3 servers.

**Cost.** None.

**Scripts.** `source_is_read_from_the_origins_account`.
