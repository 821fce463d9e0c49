"""Playing a workload on a live cluster, through its public API."""
