"""Committing what another site says of the starts that it was given. Any controller may."""

from collections.abc import Iterator, Sequence

from msgspec import msgpack

from weightline.controller.core import Core
from weightline.policy.sites.following import COURSE, is_behind
from weightline.records.commands import HearOfStarts
from weightline.records.starts import State
from weightline.records.views import StartView
from weightline.sites.shares import News

MAX_VIEW_BYTES = 1 << 20
"""Enough for a server with all the attachments that it may have."""
HEARD_BYTES_A_COMMIT = 1 << 20


async def hear(core: Core, site: str, news: News, with_details: bool = True) -> None:
    """Without details it commits only what no read may go back on."""
    known, at = core.catalog.state.remote_starts_at[site], (news.generation, news.revision)

    def is_due(view: StartView, with_details: bool) -> bool:
        remote, shown = known.get(view.id), msgpack.encode(view)
        if remote is None or view.state not in tuple(State) or len(shown) > MAX_VIEW_BYTES:
            return False
        is_new = shown != remote.start.shown or view.reason != remote.start.reason
        return is_new and (with_details or is_behind(remote, view, at))

    views = list({view.id: view for view in news.starts}.values())
    # Each state of a start takes a commit of its own.
    for earlier in range(len(COURSE) + 1):
        views = [view for view in views if is_due(view, with_details and not earlier)]
        for batch in _batches(views):
            await core.submit(HearOfStarts(site, *at, batch))


def _batches(views: Sequence[StartView]) -> Iterator[tuple[StartView, ...]]:
    first = size = 0
    for count, view in enumerate(views, 1):
        if (size := size + len(msgpack.encode(view))) >= HEARD_BYTES_A_COMMIT or count == len(views):
            yield tuple(views[first:count])
            first, size = count, 0
