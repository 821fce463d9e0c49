"""What a site that was asked for `anywhere` says to the others. A guest may say none of it."""

from weightline.records.anywhere import Offer
from weightline.records.base import Data
from weightline.records.starts import StartSpec
from weightline.records.teams import Team
from weightline.records.views import StartView
from weightline.sites import Call

MOST_STARTS = 2_000
"""In one message, other than a share."""


class SealedSplit(Data):
    """A `Split` in MessagePack, and the asker's seal if it is for a guest."""

    split: bytes
    seal: bytes = b""


class Take(Data):
    held: SealedSplit
    share: int
    generation: int
    stopped: tuple[str, ...] = ()
    has_lapsed: bool = False
    """It is so old that its record may have expired, so nothing that is unknown may begin."""
    team: Team | None = None
    """That of the starts, whose quota holds in a guest too."""


class Look(Data):
    ids: tuple[str, ...]
    taken: dict[str, str] = {}
    """Those of them that the site has taken, with their versions. It can lack one only after a restore."""
    stop: bool = False


class News(Data):
    generation: int
    revision: int
    starts: tuple[StartView, ...]
    unreported: tuple[str, ...] = ()
    """Those that are in doubt after an outage. No news says when that ends, so it is never committed."""


class Watch(Data):
    """Waits for changes to the asker's starts. An unknown `session` opens a new one."""

    session: int
    after: int


class Changes(Data):
    session: int
    upto: int
    news: News


class Recall(Data):
    """From now on the site takes no share of an earlier generation of the asker."""

    generation: int
    after: str | None


class Recalled(Data):
    held: tuple[SealedSplit, ...]
    next: str | None
    claimed: dict[str, str] = {}
    """On a guest's last page, as in `Dealings`."""


OFFER = Call("offer", StartSpec, Offer)
TAKE = Call("take", Take, News)
LOOK = Call("look", Look, News)
WATCH = Call("watch", Watch, Changes)
RECALL = Call("recall", Recall, Recalled)
