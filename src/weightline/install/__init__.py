"""Setting up a cluster: authorities, tokens, and each node's configuration and credentials."""
