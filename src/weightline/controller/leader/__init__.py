"""Electing the one controller that writes to the catalog, and the work that only it does."""
