# `changes` had no detail for a new runtime, a new param or a rollback

**Found by.** A model that tried the product as a new user.

**How it showed.** The entries said only `scale` or `rollback`.

**Cause.** Those fields were not among the logged ones, and a rollback's request names no release.

**Fix.** Every field of a deployment is logged, and tables by their keys alone. The leader adds the release of a rollback or promotion.

**Test.** `test_the_log_shows_a_new_runtime_the_names_of_params_and_where_a_rollback_went`.
