"""Connections between nodes: name look-ups, listening, and typed messages over mutual TLS."""
