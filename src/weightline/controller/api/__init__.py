"""The HTTP API, which every controller serves from its own mirror."""

from weightline.controller.api.server import serve

__all__ = ["serve"]
