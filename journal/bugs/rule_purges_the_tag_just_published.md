# `retain` purged the tag that had just been published

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Production published two tags in the other order than staging had on the same origin, and its rule kept the wrong one.

**Cause.** A publish under an earlier claim took that claim's place in the order.

**Fix.** It records its own place as `republished_at`, which every site's judgement then follows.

**Test.** `a_tag_is_as_new_as_its_publish_even_if_a_neighbour_saved_it_earlier` in `tests/support/simulation/purge_stories.py`.

**Cost.** A new optional field.
