"""The fault suite for a fleet of sites."""
