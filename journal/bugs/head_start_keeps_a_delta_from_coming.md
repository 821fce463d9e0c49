# A rebuild that was given a head start fetched its release whole

**Found by** an independent test of slow reloads, by a model.

**How it showed.** Four machines reloaded from deltas of 0.3 MB in all, and 30 to 47 MB entered the site.

**Cause.** The orders name a reload a moment before the guidance names its rebuild, so it passed for a plain download and got a head start. No other copy is reserved during one, so its delta stood still, and the rebuild gave up.

**Fix.** A head start ends as soon as its version turns out to be a rebuild, or any start's delta lacks room. For the same reason, a rebuild goes to memory only once its deltas have room.

**Test.** `test_a_rebuild_whose_orders_overtake_its_guidance_takes_only_its_delta` and the test after it, in `tests/unit/policy/test_memory_first.py`.

**Scripts.** `head_start_keeps_a_delta_from_coming`
