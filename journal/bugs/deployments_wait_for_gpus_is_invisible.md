# A deployment's wait for GPUs was invisible

**Found by.** A model that tried the product as a new user.

**How it showed.** A replica waited over 20 s for a GPU, and `explain` and `weightline_deployment_start_wait_seconds` showed 0.08 s.

**Cause.** A deployment makes a start only once there is room for it, and every wait counted from then.

**Fix.** The deployment's record says since when it has lacked how many replicas, so that outlasts a leader. Each new start takes the oldest
of those moments, and a lower count gives up the latest. One moment for the whole deployment would have charged an autoscaler's later raises
with the first one's wait. A roll lacks only what `max_surge` allows, or its last replica would be charged with the whole roll. A replica
that fails before it serves hands its moment on.

**Test.** `tests/unit/policy/scheduler/test_wanted_replicas.py`.

**Cost.** Up to 32 moments in a deployment's record, beyond which neighbours count as the earlier. A replica on a silent machine is wanted
again only once it is given up, after 15 s. A restore forgets the moments, and a wait that never ends in a server is in no histogram.
