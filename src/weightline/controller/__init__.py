"""The controller process. Each one serves the API and a share of the agents, and one of them leads."""
