# A mirror's URL with an unknown scheme got 500

**Found by** an independent test of the catalog's API, by a model.

**How it showed.** Adding `file:///srv/spare` got 500, which tells a program to send the call again, and the message blamed the origin.

**Cause.** The scheme was first checked when the store was opened, outside the checks of the request.

**Fix.** It is checked with the rest of the URL, and gets 400.

**Test.** `a_mirrors_unknown_scheme_is_a_bad_request` in `tests/support/simulation/store_stories.py`.
