"""The copies on this machine's disk: filling, flushing, hashing and deleting them.

It knows nothing of servers. `policy.agent` decides which copies are pinned.
"""
