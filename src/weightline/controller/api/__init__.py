"""The HTTP API, which every controller serves from its own image."""

from weightline.controller.api.server import serve

__all__ = ["serve"]
