# The example router sent one caller's cookie with another's request

**Found by.** An independent test of the clients, by a model.

**How it showed.** A server that had set a cookie got it back from a caller who had sent none.

**Cause.** The router kept aiohttp's cookie jar and its automatic headers.

**Fix.** It has neither, and passes the URL on as it came.

**Test.** `tests/contract/client/test_example_router.py`.

**Cost.** None that is known.
