"""The fault suite for Kubernetes Pods. docs/promises.md says what it checks and how to run it."""
