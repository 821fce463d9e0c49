"""The catalog as a controller uses it: an image in memory, linearizable reads and fenced commits.

It is kept in etcd. The package `etcd` has the stored form and runs the replicas.
"""
