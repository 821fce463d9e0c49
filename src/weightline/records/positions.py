"""Places in the stream of events."""

import re
from typing import NamedTuple

from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError

_WHOLE = 10**9
_ID = re.compile(r"([0-9]{1,18})-([0-9]{1,18})(?:-([0-9]{1,9}))?")


class Position(NamedTuple):
    """A place in the stream: after the first `events` of a catalog revision.

    Every controller numbers events alike.
    """

    generation: int
    revision: int
    events: int = _WHOLE

    @classmethod
    def parse(cls, event_id: str) -> "Position":
        if match := _ID.fullmatch(event_id.strip()):
            return cls(*(int(number) for number in match.groups() if number))
        raise WeightlineError(Code.BAD_REQUEST, f"Last-Event-ID {shown(event_id)} is not the id of an event")

    def __str__(self) -> str:
        return "-".join(map(str, self if self.events < _WHOLE else self[:2]))
