"""The gate controller: it holds a gated Pod back until a node has its copies, and then steers it there.

Steering is only advice. The CSI driver verifies and pins on whichever node the Pod reaches.
"""
