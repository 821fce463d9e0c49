# Under a path of nginx, no deployment with a slash in its name could be reached

**Found by** an independent test of the clients, by a model.

**How it showed.** Each call on `search/chat` was told that there is nothing at that path.

**Cause.** nginx passes on the decoded path when it replaces a prefix, and a deployment's name had to be one segment.

**Fix.** The name may have two segments, unless the second is the word of a call. Behind such a proxy, a name that ends in such a word stays out of reach, since the two paths are the same.

**Test.** `test_a_deployment_is_found_when_a_proxy_has_decoded_the_slashes_in_its_name` in `tests/system/e2e/test_attachments.py`.

**Scripts.** `names_with_a_slash_fail_under_a_proxys_path`
