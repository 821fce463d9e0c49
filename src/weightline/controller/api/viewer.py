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
_NAME = rb"[\w./-]*\w"
_DEPLOYMENTS = re.compile(
    rb"(?:(?<=the deployment )|(?<=for deployment ))%b(?:(?:, %b)++(?= needs))?" % (_NAME, _NAME)
)
"""One of no team has no prefix by which to know it."""
_HIDDEN = b"(another team's)"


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
            return name[0] if self.may_use(name[0].decode()) else _HIDDEN

        def hide_deployments(names: re.Match[bytes]) -> bytes:
            return b", ".join(name if self.owns(name.decode()) else _HIDDEN for name in names[0].split(b", "))

        def in_field(field: re.Match[bytes]) -> bytes:
            return _PREFIXED.sub(hide, _DEPLOYMENTS.sub(hide_deployments, field[0])) if field[1] else field[0]

        return _PROSE.sub(in_field, reply) if self.team else reply

    def may_read(self, notice: str) -> bool:
        """One that is about other teams' versions alone says more of them than their names."""
        versions = [name[0].decode() for name in _PREFIXED.finditer(notice.encode()) if b":" in name[0]]
        return all(map(self.may_use, versions)) or any(map(self.owns, versions))


WHOLE_FLEET = Viewer()
