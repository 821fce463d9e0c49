"""The agent process, one on each machine.

`policy.agent` decides what to fetch, pin, launch and evict. `process` feeds it events, and has `store` and
`launcher` carry out its actions.
"""
