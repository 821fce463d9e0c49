"""Which copies to fetch, and which to load into memory, before any start waits for them."""
