# A token with a Windows line end was logged

**Found by** a model that tested the guards and credentials.

**How it showed.** The controller logged the whole `Authorization` line, and answered in plain text.

**Cause.** aiohttp's parser quotes the bad line in its exception, and its handler logs that.

**Fix.** `Connection.handle_error` answers a request that cannot be parsed with `bad_request`, and neither logs nor quotes it. Errors in `tokens.toml` no longer quote a token that was typed as a key.

**Test.** `test_a_header_that_cannot_be_parsed_is_neither_logged_nor_quoted` in `tests/system/api/test_strangers.py`.

**Cost.** Such requests leave no line in the log.

**Scripts.** `token_is_logged_with_a_bad_header`
