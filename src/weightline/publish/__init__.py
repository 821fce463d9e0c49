"""Turning a source of files into a saved version."""
