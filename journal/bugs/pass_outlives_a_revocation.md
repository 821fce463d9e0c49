# A pass outlived a revocation by two days

**Found by** reading the code, by a model.

**How it showed.** A site gave a pass, was removed, and then revoked the token. The pass was the fleet's, so the origin was not told. The same held for any revocation that could not reach the origin.

**Cause.** A pass lasted up to two days, since a client kept one for a whole upload.

**Fix.** A pass lasts 10 to 15 minutes, and `publish` gets a new one every 30 s. The storage library fixes the headers of an upload in parts, so the origin lets such an upload keep its pass while the holder shows newer ones. Leases that controllers renew at the origin would have spared old clients, but cost a write for each holder and site every few minutes, for ever.

**Test.** `test_an_upload_outlasts_its_pass_only_while_that_is_renewed` and the test before it, in `tests/contract/origin/test_passes.py`.

**Cost.** An upload stops if no controller answers for ten minutes, or if its client or the origin still runs 0.8.0. The origin's clock must be right within minutes.
