"""The agent's service to Pods: the socket for the CSI driver, pin files, and the search for mounts."""
