# Each word of a comment in `origin-read.token` was a token

**Found by** a model that tried the failures in public reports of similar systems.

**How it showed.** `Bearer #` read the weights, and so did a token that was commented out.

**Cause.** The origin split the file at white space, and controllers and agents took its first line as it was.

**Fix.** All read the file with `tokens_in`: a token is a line of one word of at least 16 characters, comments are dropped, and a byte order mark is understood. A controller whose file holds no token says so in `status`.

**Test.** `test_only_whole_lines_of_the_origins_file_are_tokens` in `tests/contract/install/test_withdrawn_tokens.py`.

**Cost.** A read token of under 16 characters stops working, and must be rotated before the upgrade.

**Scripts.** `comment_in_origin_token_file`
