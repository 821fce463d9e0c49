"""Object storage as the cluster uses it, and a throttled stand-in."""
