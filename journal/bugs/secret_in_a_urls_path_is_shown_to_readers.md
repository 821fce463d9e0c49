# Every reader saw the secret in a share link's path

**Found by** an independent test of the faults that the manual admitted, by a model.

**How it showed.** A token with the role `read` was shown the whole path in `published_from`.

**Cause.** Only the user, password and query were left out.

**Fix.** Of an `http` or `https` URL only the host is recorded, since any segment may be the secret. Versions that were saved earlier keep their text.

**Test.** `test_the_secret_in_a_share_links_path_is_not_recorded` in `tests/contract/publish/test_web.py`.
