"""A compile cache that one replica has made and a deployment's later ones begin with."""

from typing import Annotated

from msgspec import Meta

from weightline.records.base import Data

MOST_READ_BYTES, MOST_SPANS = 2 * 1024**2, 500


class Span(Data):
    """A range of one file of a cache."""

    path: Annotated[str, Meta(max_length=2048)]
    offset: Annotated[int, Meta(ge=0, le=2**50)]
    length: Annotated[int, Meta(ge=0)]


class SharedCache(Data):
    """It is no part of a release, and no start waits for a machine to have a copy of it."""

    version: str
    digest: str
    made_for: str
    runtime: str | None
    """Only replicas of that version and runtime get it, since a cache may hold weights."""
