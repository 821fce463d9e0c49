"""The CSI driver, which gives a Pod's inline volumes their pinned, verified copies."""
