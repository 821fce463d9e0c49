# `verify` passes a rotten mirror in every site but the first

- **Found by:** an independent test of mirrors, by a model.
- **How it showed:** it exited with 0 and said nothing, and the mirror was hashed only afterwards.
- **Cause:** the site in charge queued the read, and answered with a look at sizes.
- **Fix:** the site that is asked hashes each mirror itself, and then has the site in charge look.
- **Test:** `test_verify_reads_the_mirror_in_any_site_and_says_if_it_cannot` in `tests/system/origin/test_mirrors.py`.
