# A stop that was given up still stopped its server

**Found by** a model that checked a record of calls against the promises, and by a model that tested publishing.

**How it showed.** A stop by id waited in a paused controller or a proxy. Its caller used up its key, or the key ran out, and read that the server was running. Then the stop arrived, got 200 and stopped it. Nor could a stop by id serve to give up another call.

**Cause.** Stops by id ignored their key, on the ground that a late repeat can undo nothing. That is older than the rule for giving a call up.

**Fix.** The first slice is committed under the call's key, and later ones under `KEY/N`. The slices hold the sorted ids, whether or not they have ended, so every repeat makes the same commands and gets 200. A 404 uses the key up. If the leader passed over a start because of a restore, the retry stops it without the key, whose record would answer for ever. The ids that come with a `version` are bound by the key's time.

Two siblings are fixed too. A deployment's write ignored its `Idempotency-Key` header if its body had a `key`, and now the leader judges and records both. The step that declares a Kubernetes node dead before its removal is now void once the call's key is used up.

**Tried and dropped.** Making a request for starts use up its key for other writes too. Under 0.5.0 a program can give a start and its later stop one key, and it would then get 409. The API's page now says that a request for starts gives up no other call.

**Test.** `tests/system/api/test_given_up_keys.py`, and the last tests of `tests/unit/controller/api/test_late_steps.py` and `tests/system/controller/test_flooded_keys.py`.

**Cost.** Two stops of different ids under one key get 409, like any other two writes. A stop with a key needs a commit even if its starts have ended. Its record is a brief one if the key is timed or the keys are full, so that stops neither fill that room nor wait for it. A controller of 0.5.0 still ignores the key.

**Scripts.** `given_up_stop_lands_late`, `given_up_stop_lands_late_by_proxy`
