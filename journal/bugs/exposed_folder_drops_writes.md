# What a server wrote in an exposed `HOME` vanished

**Found by** an independent test of what servers see, by a model.

**How it showed.** A runtime exposed `HOME`, which held the agent's directory. Its server wrote and synced `~/usage.jsonl` with no error, and the file never reached the machine. Writes below an exposed `~/.cache` were lost too, through [a change that has been undone](../caches-stay-shared.md).

**Cause.** A folder above a secret is frozen, and only its entries are mounted. A frozen `HOME` or `TMPDIR` therefore counted as not exposed, and became a private folder. In 0.7.0 that took a secret such as a token file. Since [replaced_store_stays_open](replaced_store_stays_open.md), the store was enough.

**Fix.** They refuse new entries, as other frozen folders do. A `HOME` that lacks `.cache`, `.triton` or `.nv` gets a private one, since libraries fail without those and can compute their contents again. A frozen `/tmp` or `/var/tmp` still takes new files privately.

**Test.** `test_a_frozen_folder_refuses_a_new_file_that_it_could_not_keep` in `tests/contract/agent/test_lasting_changes.py`.

**Cost.** A server that makes any other entry directly in such a folder gets "Read-only file system". Make that folder beforehand, or set `HOME = "{cache_dir}"`.
