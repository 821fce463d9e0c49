"""Headers that both the client and the API know."""

TERMS_HEADER = "Weightline-Terms"
"""A publisher's terms in JSON, so that it hears of a slip before it uploads, and in a dry run."""
