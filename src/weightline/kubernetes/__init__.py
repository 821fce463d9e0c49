"""Weightline for Kubernetes Pods: a CSI driver that pins their copies, and a controller that steers them.

It needs the `kubernetes` extra.
"""
