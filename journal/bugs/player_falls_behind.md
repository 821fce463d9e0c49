# The player of `bench` fell behind its schedule

**Found by** an independent test of slow starts, by a model.

**How it showed.** Under many mixed events, requests left half a minute late and the delay counted as the replicas' wait. With many deletes they were minutes late. On busy cores, transfers between sites timed out.

**Cause.** Each attachment that waited for a replica went through all replicas and requests fifty times a second, under the player's one lock. Each delete listed the whole origin, to learn whose files had crossed between sites. Controllers raised their priority, and the origin and the carriers did not.

**Fix.** Replicas are indexed by label and by the end of their holds, and only one of a label's attachments keeps looking. With 700 such attachments beside 600 starts, the worst lateness on a busy host fell from 24.4 s to 0.07 s. A file's owner is found from the keys that crossed and the claims, which outlast a purge. The origin and the carriers have the controllers' priority.

**Test.** `tests/unit/lab/test_player.py`, and `test_what_a_deleted_version_cost_a_site_is_known_from_one_listing_of_the_origin` in `tests/system/lab/test_playing.py`. The priority has none.
