"""The decisions among sites. Pure."""
