"""The fault suite for Kubernetes Pods. docs/internals/testing.md says what it checks and how to run it."""
