"""The fault suite for replicas of several machines."""
