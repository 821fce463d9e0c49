# An old origin's refusal called a sound token invalid

**Found by.** An independent test of restores, by a model.

**How it showed.** With every controller upgraded and Weightline's own origin still of 0.6.0, a named token's `publish` was told that the token is not valid.

**Cause.** That origin knows no passes. It could be given only the controllers' own write token, which a publisher must never have.

**Fix.** The client says that the origin must be upgraded when it refuses a pass that a controller has just given.

**Test.** `tests/unit/client/test_refused_pass.py`.

**Cost.** None.
