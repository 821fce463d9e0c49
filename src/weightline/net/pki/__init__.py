"""Who may talk to whom: the cluster's authorities, each node's certificate, and bearer tokens."""
