"""Local clusters, workloads and the simulator."""
