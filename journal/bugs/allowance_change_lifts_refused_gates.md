# An unrelated change lifted refused Pods' gates

**Found by.** A model that tested Kubernetes.

**How it showed.** After a change of another namespace's allowance, refused Pods were let go with the false reason that the
catalog was away.

**Cause.** Asking again set the time of the question to zero, so the whole pause since the last answer counted as silence.

**Fix.** The question is dated when it becomes due.

**Tried and dropped.** Nothing else was tried.

**Test.** `tests/unit/kubernetes/test_steering.py`.

**Cost.** None.

**Scripts.** `allowance_change_lifts_refused_gates`.
