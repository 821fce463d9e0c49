# After the store was replaced, a server could change other pinned copies

**Found by** an independent test of the known issues, by a model.

**How it showed.** A copy of the store was swapped in while a server that watched the folder above it ran on. That server later read another version's pinned copy, and overwrote its first bytes.

**Cause, fix and cost.** They are those of [replaced_folder_stays_open](replaced_folder_stays_open.md).

**Test.** `test_a_store_that_is_made_anew_is_never_in_view` and `test_a_store_on_a_disk_that_is_mounted_later_is_never_in_view` in `tests/contract/agent/test_secrets.py`.
