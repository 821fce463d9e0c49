# A second host took a Node's name during an upgrade

**Found by** an independent test of Pods, by a model.

**How it showed.** The first host's agent was away for 15 s. Its Pod's start was lost, and its container could not restart.

**Cause.** The gate controller took a machine's first silence as proof that its key was lost.

**Fix.** A request names its host, and silence is enough only for the machine's own. Denying a request while the holder answers would not have helped, since the second host just asks again.

**Test.** `test_another_host_gets_a_silent_machines_name_only_once_that_is_dead` in `tests/unit/kubernetes/test_enrolment.py`.

**Cost.** A host that loses both its key and its address under the same Node waits until its machine is dead or forgotten. An agent of 0.7.0 names no host, and is treated as before.
