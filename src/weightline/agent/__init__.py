"""The agent process: one machine's store, pins and servers."""
