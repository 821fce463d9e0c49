"""What one caller may see of a fleet that teams share."""

import re
from collections.abc import Collection
from dataclasses import dataclass

from weightline.controller.api.index import Term
from weightline.records.starts import Start
from weightline.records.teams import owner_of, team_of

_TEXT = rb'"[^"\\]*+(?:\\.[^"\\]*+)*+"'
_PROSE = re.compile(
    rb'"(?:(?:params|labels|with)":\{(?:%b[:,]?)++'
    rb'|((?:message|why|notice|problem)":%b|(?:decisions|notices|spared)":[\[{](?:%b[:,]?)++))'
    % (_TEXT, _TEXT, _TEXT)
)
"""In compact JSON, its group matches the fields that hold sentences. Users' own tables are passed over."""
_PREFIXED = re.compile(rb"(?<![\w./\\-])([\w.-]++)/[\w./:~-]*\w")


@dataclass(frozen=True, slots=True)
class Viewer:
    """A handler that takes one as `viewer` is open to teams' tokens, and must show only what this allows."""

    team: str = ""
    """Empty for a token of the whole fleet, which sees everything."""
    teams: Collection[str] = ()

    def owns(self, name: str) -> bool:
        return not self.team or name.startswith(f"{self.team}/")

    def may_use(self, version: str) -> bool:
        return not self.team or owner_of(version, self.teams) in ("", self.team)

    def has(self, start: Start) -> bool:
        return not self.team or team_of(start, self.teams) == self.team

    @property
    def terms(self) -> list[Term]:
        """Narrows a search of the index to the starts that it has."""
        return [("team", self.team)] if self.team else []

    def censor(self, reply: bytes) -> bytes:
        """Takes other teams' names out of reasons and notices, which the scheduler writes for all alike."""

        def hide(name: re.Match[bytes]) -> bytes:
            return name[0] if self.may_use(name[0].decode()) else b"(another team's)"

        return (
            _PROSE.sub(lambda m: _PREFIXED.sub(hide, m[0]) if m[1] else m[0], reply) if self.team else reply
        )


WHOLE_FLEET = Viewer()
