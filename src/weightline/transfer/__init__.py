"""Moving verified chunks between machines."""
