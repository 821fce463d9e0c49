"""A copy from before some controllers were added can open without them, and so lack their writes."""

from collections.abc import Mapping

from weightline.etcd.codec import Header
from weightline.etcd.gossip import ReplicaNews
from weightline.records.reasons import Code, WeightlineError


class StrayedError(WeightlineError):
    """The controller must begin anew, since all that it holds in memory came from the wrong copy."""

    def __init__(self) -> None:
        message = (
            "this controller reopened the catalog from a disk that is older than its fellow controllers; "
            "that copy is set aside in its folder, with any write that only it has taken"
        )
        super().__init__(Code.CATALOG_UNAVAILABLE, message)


def has_strayed(header: Header, heard: Mapping[str, ReplicaNews]) -> bool:
    """Whether a controller that this copy never added has the catalog. Read the header after the news."""
    known = {member.name for member in header.membership.everyone}
    return any(
        news.stored_membership > header.membership.version
        for name, news in heard.items()
        if name not in known and news.generation >= header.generation and news.era <= header.era
    )


def may_have_strayed(header: Header, heard: Mapping[str, ReplicaNews]) -> bool:
    """Also true while a controller that this copy never added has yet to read its disk."""
    strangers = heard.keys() - {member.name for member in header.membership.everyone}
    return has_strayed(header, heard) or any(heard[name].disk_unread for name in strangers)
