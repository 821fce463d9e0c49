# A flood made keys expire within their day

**Found by** the model that wrote [the first fix](key_gets_410_within_minutes.md), as its remaining limit.

**How it showed.** After 80,000 refused starts with 1.9 kB of labels, a key that was under 20 s old got 410, since two of its three starts had been refused. And beyond 256 MiB the oldest records of `Idempotency-Key` were deleted, so a repeat could act twice. Every call without a key counted towards that too.

**Cause.** Both were bounded by deleting the oldest, whatever their age.

**Fix.** A request's refused starts differ only in their ids, so its key's record keeps one, without labels and params, and a repeat rebuilds the rest. No record of an `Idempotency-Key` is deleted within its day: at 2 GiB, writes under a new key get 429 `keys_full`. Calls without a key have a series of their own, which a flood can cut to ten minutes. Once the keys are full, that also takes the calls that cannot act twice after ten minutes, so a flood stops neither starts nor the command line.

**Test.** `tests/system/controller/test_flooded_keys.py`.

**Cost.** The key of a request with refused starts takes up to 700 bytes. Records of keys may take 2 GiB, not 256 MiB. While they are full, a timed key that is repeated over ten minutes late may get `out_of_time` instead of its first answer. A leader of 0.5.0 keeps its own limits, and does not expire the new series.

**Considered.** Answering 429 once the refused starts are full. One client could then hide every refusal's reason for a day, and the catalog would not make room again, as the fault suite requires.

**Not fixed.** Starts that were not refused are still deleted beyond 1 GiB, which is over a million in a day, and their keys then get 410. That starts nothing twice. They cannot be rebuilt, and refusing new starts instead would let one client stop the whole cluster for a day.

**Scripts.** `refused_flood_expires_a_key`
