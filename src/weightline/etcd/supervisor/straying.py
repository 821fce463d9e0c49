"""A copy from before some controllers were added can open without them, and so lack their writes."""

from collections.abc import Mapping

from weightline.etcd.codec import Header
from weightline.etcd.gossip import Membership, ReplicaNews
from weightline.records.reasons import Code, WeightlineError


class OutgrownError(WeightlineError):
    """The controller must begin anew, since all that it holds in memory came from the wrong copy."""

    consequence = "it now waits for them"

    def __init__(self) -> None:
        message = "this controller reopened the catalog from a disk that is older than its fellow controllers"
        super().__init__(Code.CATALOG_UNAVAILABLE, f"{message}; {self.consequence}")


class StrayedError(OutgrownError):
    consequence = "that copy is set aside in its folder, with any write that only it has taken"


def has_strayed(header: Header, heard: Mapping[str, ReplicaNews]) -> bool:
    """Whether a controller that this copy never added has the catalog. Read the header after the news."""
    known = {member.name for member in header.membership.everyone}
    return any(
        news.stored_membership > header.membership.version
        for name, news in heard.items()
        if name not in known and news.generation >= header.generation and news.era <= header.era
    )


def is_outgrown(header: Header, known: Membership, heard: Mapping[str, ReplicaNews]) -> bool:
    """Whether `known` has controllers that this copy never added, and that may have the catalog.

    They have not if the copy was restored after they were added.
    """
    strangers = {each.name for each in known.everyone} - {each.name for each in header.membership.everyone}
    generation = max([known.generation, *(heard[name].generation for name in strangers & heard.keys())])
    is_restored = 0 < generation < header.generation
    return known.version > header.membership.version and bool(strangers) and not is_restored
