"""Whom a client asks. It is apart from the client, which the commands that run nodes do not load."""

from contextvars import ContextVar
from dataclasses import dataclass

UNANSWERED: ContextVar[tuple[str, ...] | None] = ContextVar("unanswered", default=None)
"""The sites that are missing from this thread's latest list, if that was one of all sites."""


@dataclass(frozen=True)
class Destination:
    """A cluster file, and the site that is to answer if that is not the file's own.

    Args:
        cluster: The cluster.json file. Default: $WEIGHTLINE_CLUSTER.
        site: The site that does it. For a list, `all` merges every site's.
    """

    cluster: str | None = None
    site: str | None = None
