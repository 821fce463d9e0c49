# The drain of a `forget` could land after its key was used up

**Found by** a model that read the code. It was shown with the leader's and the API's code in one process, and not on a running cluster.

**How it showed.** A caller gave up a `forget` by using up its key. The drain that comes first in that call, held up on its way to the leader, was still applied.

**Cause.** That step has a key of its own, and the call's key was looked at only before it was sent.

**Fix.** The step names the call's key, and the leader refuses it if that has been used.

**Test.** `tests/unit/controller/api/test_late_steps.py`.

**Cost.** The leader reads one more key for that step. A leader of 0.5.0 ignores it.

**Scripts.** None; the test shows it.
