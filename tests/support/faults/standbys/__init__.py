"""The fault suite for standby replicas."""
