# A token that was moved to a key such as `old-admin` kept its role

**Found by** a model that tested the fixes to the operator's tools.

**How it showed.** The file was faulty, and the token counted as still listed under `admin`.

**Cause.** A line whose key was not one plain word counted as more values of the key above it.

**Fix.** A token counts only between its role's name and the end of that list, and above any table.

**Test.** `test_a_file_with_a_slip_keeps_only_what_it_still_lists` in `tests/contract/install/test_withdrawn_tokens.py`.

**Cost.** None.

**Scripts.** `token_under_a_wrong_key_keeps_its_role`
