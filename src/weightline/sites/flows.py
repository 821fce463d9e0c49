"""The bytes of weights and deltas that a site has exchanged with other places."""

from weightline.records.base import Data
from weightline.sites.summaries import Topic


class Flows(Data):
    """By the other site's name, or `origin`."""

    received: dict[str, int] = {}
    sent: dict[str, int] = {}


FLOWS = Topic("flows", Flows)
