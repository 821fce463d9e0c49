# A runtime started only once, since its output turned read-only

**Found by** an independent test of what servers see, by a model. No release had it.

**How it showed.** `app/bin/serve` made `app/var/usage.jsonl` at its first start, and got "Read-only file system" at the second.

**Cause.** Installations had been made read-only, and a named file counted as output only while it was absent or had a known ending.

**Fix and cost.** [That change was undone](../caches-stay-shared.md), so servers share caches and installations as in 0.7.0.

**Test.** `test_an_output_that_is_named_in_an_installation_is_writable_at_each_start` in `tests/contract/agent/test_lasting_changes.py`.
