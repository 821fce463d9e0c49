# The bridge logged a password that had a slash

**Found by** an independent test of everyday use, by a model.

**How it showed.** The URL could not be parsed, and each query's error repeated it in full.

**Cause.** Only the URL's scheme was checked when the file was read.

**Fix.** The file is refused, without showing the URL, if that does not parse or has an `@` after its host.

**Test.** `test_a_password_that_is_not_encoded_is_refused_and_not_shown` in `tests/unit/bridge/test_rules.py`.

**Scripts.** `prometheus_password_is_logged`
