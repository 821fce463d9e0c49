"""Every decision, as pure code: no I/O, clock or global randomness."""
