# A shared cache could not be shared again, went to too many sites, and could fail a start

**Found by** an independent test of `share-cache`, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| After `retire` had withdrawn a cache, `share-cache` was refused for as long as the files stayed the same | Its tag was the hash of the files, and a retired name stays retired | It takes the first tag that is not retired. Tags come from the replica and its seal, so the client hashes nothing |
| A cache could go to a guest that a version under `--with` may not reach | It had the terms of the main version alone | It has the narrowest terms of the release |
| A start failed if the disk had room for the cache once but not twice. With `inherit_cache`, the cache was mixed with an older release's | The download was copied into the folder | It is renamed into place |

**Tests.** `test_a_cache_that_was_withdrawn_can_be_shared_again` and `test_a_cache_may_go_only_where_every_version_of_its_release_may` in `tests/system/agent/test_shared_caches.py`, and
`test_a_shared_cache_is_mixed_with_no_other_and_needs_its_room_only_once` in `tests/contract/agent/test_inherited_caches.py`.

**Cost.** A release whose versions have different `--only-in` cannot share its cache.
