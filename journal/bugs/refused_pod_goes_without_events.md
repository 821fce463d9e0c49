# A refused Pod went without events

**Found by** an independent test of clients and connectors, by a model.

**How it showed.** A Pod that named an unsaved version got no event for 25 s.

**Cause.** The driver spoke only during a call, and the kubelet doubles its pause after each refusal.

**Fix.** The driver repeats a refusal until the next call.

**Test.** `test_a_refusal_is_repeated_while_the_kubelet_pauses` in `tests/contract/kubernetes/test_progress.py`.

**Cost.** One write to the API server every 4 s for each refused Pod. Once its cause is mended, the Pod still waits out the kubelet's pause.
