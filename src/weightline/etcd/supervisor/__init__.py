"""Runs one controller's etcd member, and lets it vote only when that is safe.

etcd alone loses acknowledged writes when a member returns with an old or empty disk. So a member that has
stopped never returns as itself: it joins again as a learner. `rejoin` and `roster` decide; `replica` and
`member` act.
"""
