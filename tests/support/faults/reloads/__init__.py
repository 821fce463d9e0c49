"""The fault suite for reloads and prestarts."""
