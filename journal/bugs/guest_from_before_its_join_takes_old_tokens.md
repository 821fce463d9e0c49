# A guest that was restored from before its join took revoked tokens

**Found by** reading the code, by a model.

**How it showed.** It accepted a token that it had revoked since, until a trusted site reminded it of its fleet.

**Cause.** There were three. A cluster that was made with `--guest` and knew of no fleet took that for proof that nobody kept a list for it. One with an origin of its own believed its list there, which ended at the join. And controllers that had begun a new catalog took that for up to date.

**Fix.** A guest that knows of no fleet waits until it is reminded or joins. A guest with an origin of its own writes its list of sites there, at the join and every 30 s, which also covers those that joined under 0.8.0. Admitting only clusters that were made with `--guest` was rejected, since it would have left those open. A catalog with another id than the backup's vouches for nothing.

**Test.** `a_guest_from_before_its_join_takes_no_named_token_until_it_is_reminded` and the two stories after it, in `tests/support/simulation/restore_stories.py`.

**Cost.** A guest that is restored before it has ever joined takes only the tokens of `tokens.toml` until it joins.
