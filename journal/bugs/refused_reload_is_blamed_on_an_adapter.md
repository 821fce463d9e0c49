# A refused reload was blamed on a sound adapter

**Found by** an independent test of the clients, by a model. Script: `refused_reload_is_blamed_on_an_adapter`.

**How it showed.** A server refused `on_load` within 30 s of an `attach`. The adapter became `failed`, and the roll stalled.

**Cause.** Every end with the code `not_ready` counted as a crash, even if the agent had stopped the server over a hook.

**Fix.** An end over another hook, or during a reload, counts against no adapter that is loaded.

**Test.** `tests/unit/policy/scheduler/test_bad_adapters.py`.

**Cost.** None.
