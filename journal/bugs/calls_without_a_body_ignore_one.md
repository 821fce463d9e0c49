# Calls that take no body accepted any

**Found by.** An independent test of the API as a user, by a model.

**How it showed.** A purge with `{"dry_run": true}` purged. A rollback that was sent twice with a `key` in its body undid itself.

**Cause.** The body was read only for handlers that declared one. `If-Match` was likewise seen only by the handlers that looked for it.

**Fix.** Every call now reads its body, and one that takes none refuses any field, saying what its query takes and where a key goes. `if_match` is a declared argument, and a write refuses a condition that it does not declare, before it is forwarded to another site. `Idempotency-Key` is still accepted by the calls that keep no key, because the client of 0.7.0 sends it with every write.

**Test.** `test_every_call_refuses_a_field_or_condition_that_it_would_not_honour`, which goes through the list of all calls.

**Cost.** A program that sent fields to such a call now gets 400. An empty object is still accepted.
