# A mirror's option could show a password, or end in a panic

**Found by** giving `mirror add` the options that a user behind a gateway would, by a model that wrote none of the code.

**How it showed.** `endpoint=https://USER:PASSWORD@HOST` was accepted, and every token that may read is shown a mirror's options. `timeout=30s` or `proxy_url=...` made obstore panic, which no handler of exceptions catches.

**Cause.** Only the names of options were checked for secrets. obstore accepts its HTTP client's keys as a store's, and then fails to name them.

**Fix.** Both are refused with their cause. The second also mends `init --origin-option`.

**Test.** `test_an_option_with_a_password_or_for_the_http_client_is_refused` in `tests/contract/origin/test_mirrors.py`.

**Cost.** None.
