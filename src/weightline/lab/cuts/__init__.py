"""Network partitions in a local cluster, without root.

Each node has a switch, which `weightline fault cut` sets. A node obeys it through the network that the lab
gives it (`network.py`), and etcd's traffic goes through a forwarder that does (`etcd_forwarder.py`).
"""
