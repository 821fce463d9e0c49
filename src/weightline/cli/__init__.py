"""The weightline command."""
