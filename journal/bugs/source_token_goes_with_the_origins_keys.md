# A source's session token was sent with the origin's keys

**Found by** a model that tested the sources of `publish`, by reading.

**How it showed.** The fix of `source_variables_break_the_origin.md` covered obstore's own requests. The two that Weightline signs itself, to list odd keys and to abort
old uploads, still took `AWS_SESSION_TOKEN`, `AWS_ENDPOINT_URL_S3` and `AWS_SKIP_SIGNATURE` over the options. Against two local buckets, the origin got the other key's token,
or an unsigned request, or the request went to the other server.

**Cause.** They built their store from the options directly.

**Fix.** They take the same arguments as every other store.

**Test.** `test_nor_do_they_in_requests_that_are_signed_apart` in `tests/contract/publish/test_routes.py`.

**Cost.** None.

**Scripts.** None.
