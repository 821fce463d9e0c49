# A team's dry run passed a name that it may not publish

**Found by.** An independent test of the clients, by a model.

**How it showed.** A name without the team's prefix passed `--dry-run`, and the real publish was refused only after its upload.

**Cause.** Ownership was demanded only of writes, and a publisher's first call is a read.

**Fix.** That read is known by the terms that it states, and needs ownership too.

**Test.** `tests/system/api/test_named_tokens.py`.

**Cost.** None.
