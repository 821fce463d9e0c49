"""The fault suite for all features together, in a fleet of sites."""
