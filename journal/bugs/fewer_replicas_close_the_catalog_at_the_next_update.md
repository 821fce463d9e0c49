# The chart took fewer controllers, and the next update closed the catalog

**Found by.** A model that tested Kubernetes.

**How it showed.** After `controller.replicas` went from 5 to 3, Kubernetes showed all as ready. An update then took a third of the five members.

**Cause.** The disruption budget counts the StatefulSet's Pods, and the catalog its members.

**Fix.** `helm upgrade` fails if it would remove a controller that is ready. A second admission policy refuses the same of `kubectl scale` and of any other change
to the StatefulSet. Zero is still allowed, and so is going back from a count that was raised by mistake.

**Rejected on paper.** A budget with `minAvailable` would have hidden the scaling to zero from the first policy.

**Test.** `test_the_controllers_cannot_be_made_fewer`.

**Cost.** One more admission policy. A lower count still passes if the controllers that it removes are all down, as after a scaling to zero.

**Scripts.** `fewer_replicas_close_the_catalog_at_the_next_update`.
