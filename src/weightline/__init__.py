"""Model weights on every machine's disk, and servers only on pinned, verified copies."""
