# A hook that waited behind a reload got the old `model_dir`

**Found by** a model that tested servers and their hooks.

**How it showed.** An adapter's copy arrived during `on_load`, and `on_attach` was given a folder that had been unmounted.

**Cause.** The placeholder was filled with what the server had when the hook was asked for.

**Fix.** The keeper takes requests in order, so `on_attach` and `on_detach` get the copy of the last reload before them.

**Test.** `test_a_hook_that_waits_behind_a_reload_is_given_the_new_model_dir` in `tests/contract/agent/test_hooks.py`.

**Cost.** None.

**Scripts.** `attach_gets_the_old_model_dir`
