# `forget` and eviction overlooked what remained of a damaged copy

**Found by** a model that tested the core. Scripts: `forget_overlooks_a_damaged_last_copy`, also with `--purged`, and `leftover_of_a_purged_version_is_evicted_unasked`.

**How it showed.** A copy with one rotten file had the only good weights. `forget` passed once the controllers had restarted while its machine was off. If the copy was of a purged version that shared those weights, `forget` passed at any time, and a restarted agent evicted it.

**Cause.** Only reports named such remains, and they live in memory. And a purged version's manifest leaves the mirror with its last listed copy, so it seemed to have no files.

**Fix.** The committed inventory names the remains too. Refusing every machine without a report was the alternative, and would have held up `forget` for all that are switched off. Both checks read the archived manifest.

**Test.** `test_a_damaged_copy_counts_although_its_machine_has_not_reported_to_this_controller` and the next in `tests/system/origin/test_departures.py`, and `test_the_catalog_is_told_of_what_remains` in `tests/contract/agent/test_salvage.py`.

**Cost.** A commit whenever a machine's remains change. A leader of 0.5.0 drops the field.
