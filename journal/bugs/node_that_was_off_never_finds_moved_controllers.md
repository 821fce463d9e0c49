# A Kubernetes node that was off while the controllers moved never found them

**Found by.** A model that tested Kubernetes.

**How it showed.** The chart named the new controllers, but the node's agent dialled only the old ones, and its Pods never started.

**Cause.** The fix of `machine_that_was_off_never_finds_moved_controllers` left out agents that enrol through Kubernetes.

**Fix.** They too dial each controller in `--join` that their configuration lacks.

**Test.** `test_it_also_dials_the_controllers_that_the_chart_names`.

**Cost.** A dead host in the chart's `controllers` can delay an agent's first connection by half a second.

**Scripts.** `node_that_was_off_never_finds_moved_controllers`.
