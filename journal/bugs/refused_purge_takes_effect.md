# A purge that was refused took effect

**Found by** the fault suite for sites, with seed 1, in one of seven runs. That run's record was not kept. The suite with more purges and only restores, cuts and power cuts showed it again in one of two runs.

**How it showed.** A purge that began 0.1 s into a restore of its site was refused with `unknown_version`, and the version was purged in every site.

**Cause.** The purge was committed and told to the other sites. The restore then replaced the catalog with one from before the version's save, and the call's next step looked the version up.
The first guess, that the client's retry met the restored catalog, was not what happened, but can happen too. Both are one kind: a restore loses a write's key, while retiring, purging, revoking and servers outlast it. The code of 0.8.0 has both.

**Fix.** A write that spans a restore gets no final refusal, whatever the call. Within one try the answer is 503, and the client's retry usually succeeds. A retry says in `Weightline-Retry` how long ago the first try was sent, which needs no agreement of clocks.
If a restore lies in that time and the retry is refused, the cause is `outcome_unknown`. Clients of 0.8.0 send no such header, so only the first half protects them.

**Tests.** `tests/contract/api/test_refusals_after_restores.py`. Three of its five cases fail without the fix, and two are controls.
