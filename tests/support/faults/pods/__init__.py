"""The fault suite for Kubernetes Pods. docs/concepts/promises.md says what it checks and how to run it."""
