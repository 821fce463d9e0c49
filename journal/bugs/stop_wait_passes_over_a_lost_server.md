# A stop's wait was wrong about lost servers, in both ways

**Found by.** An independent test of the clients, by a model.

**How it showed.** `stop --version --wait` and `scale --delete --wait` succeeded while a server ran that had been lost earlier. `stop ID
--wait` failed for ever, even once the machine was back and had ended the server.

**Cause.** The command went by the state `lost`, which is final, and only in the starts that the stop returned.

**Fix.** A lost start has `may_still_run`, from the list of lost servers in its machine's record. The command reads it for those that it
stopped, and for all lost starts of the version or deployment.

**Test.** `tests/system/client/test_true_answers.py`.

**Cost.** One more call. These commands fail while a dead machine that had such a server is neither back nor forgotten. A lost start of
`--anywhere` has no such field, and is judged as before.
