"""Runs model servers on pinned copies, for fleets that have no orchestrator.

Each server has a keeper, a small parent process that confines it and outlives the agent.
"""
