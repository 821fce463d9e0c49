# A second restore, or an accepted loss, started retired versions while the origin was away

**Found by** an independent test of an operator's tools, by a model. Scripts: `second_restore_starts_a_retired_version`, `accept_loss_starts_a_retired_version` and `guests_second_restore_revives_a_token`.

**How it showed.** A retired version and a deleted deployment served again. In a guest whose trusted sites were away, a revoked token worked again.

**Cause.** A controller that had any catalog was taken to know every lasting fact.

**Fix.** Only one with an open catalog that awaits no facts is. An accepted loss awaits the origin unless a majority's disks are at hand.

**Test.** `the_origin_is_still_awaited_after_a_second_restore` and the story after it, in `tests/support/simulation/restore_stories.py`.

**Cost.** Nothing new starts in those cases until the origin answers. While a controller still runs 0.7.0, nothing is awaited.
