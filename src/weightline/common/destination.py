"""Whom a client asks. It is apart from the client, which the commands that run nodes do not load."""

import threading
from dataclasses import dataclass


class _LastList(threading.local):
    unanswered: tuple[str, ...] | None = None


LAST_LIST = _LastList()
"""The latest list of all sites that this thread has read."""


@dataclass(frozen=True)
class Destination:
    """A cluster file, and the site that is to answer if that is not the file's own.

    Args:
        cluster: The cluster.json file. Default: $WEIGHTLINE_CLUSTER.
        site: The site that does it. For a list, `all` merges every site's.
    """

    cluster: str | None = None
    site: str | None = None
