# A mistyped field saved a version with the wrong GPU count

**Found by.** A model that tested the clients.

**How it showed.** `"gpu": 4` was ignored, and the version kept one GPU for good.

**Cause.** The body ignored every unknown field, so that a reply could be put back.

**Fix.** It allows only its own fields and those of a reply.

**Test.** `tests/system/api/test_outcomes.py`, which also checks that the body knows every field of the reply.

**Cost.** Programs that sent other fields get 400.

**Scripts.** `save_ignores_unknown_fields`.
