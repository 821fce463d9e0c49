# A request with a long header could not wake a deployment

**Found by** an independent test of everyday use, by a model.

**How it showed.** A header of 9 kB passed the routers while a replica ran, and got 400 from the bridge at zero.

**Cause.** The waker kept aiohttp's limit of 8,190 bytes a line, in both directions.

**Fix.** Lines may have 1 MiB, which is Traefik's limit for all headers together.

**Test.** `test_long_lines_pass_both_ways` in `tests/contract/bridge/test_waker.py`.

**Scripts.** `long_header_cannot_wake_a_deployment`
