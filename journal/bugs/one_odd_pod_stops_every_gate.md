# One tenant's odd Pod stopped every gate

**Found by.** A model that tested against other systems' specifications.

**How it showed.** A Pod with a `scaleIO` volume and no `secretRef` made every list of Pods fail, so no gated Pod got a word.

**Cause.** Whole pages were decoded into the client library's strict models of every field.

**Fix.** `kubernetes/objects.py` has only the fields that are read, for the gate controller and the driver. `follow` decodes each
object by itself, and passes over one that fails, by name.

**Tried and dropped.** Nothing else was tried.

**Test.** `tests/contract/kubernetes/test_watching.py`, and `test_a_pod_that_the_clients_models_cannot_hold_stops_no_gate` with the real
API server.

**Cost.** Each object's metadata is decoded three times, and the unused fields no longer at all. The sum was not measured.

**Scripts.** `one_odd_pod_stops_every_gate`.
