"""What one caller may see of a fleet that teams share."""

import re
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field

from weightline.controller.api.index import Term
from weightline.records.starts import Start
from weightline.records.teams import owner_of, team_of

_TEXT = rb'"[^"\\]*+(?:\\.[^"\\]*+)*+"'
_PROSE = re.compile(
    rb'"(?:(?:params|labels|with)":\{(?:%b[:,]?)++'
    rb'|((?:message|why|notice|problem|base)":%b|(?:decisions|notices|spared)":[\[{](?:%b[:,]?)++))'
    % (_TEXT, _TEXT, _TEXT)
)
"""In compact JSON, its group matches sentences and bases. Users' own tables are passed over."""
_PREFIXED = re.compile(rb"(?<![\w./\\-])([\w.-]++)/[\w./:~-]*\w")
_NAME = rb"[\w./-]*\w"
_DEPLOYMENTS = re.compile(
    rb"(?:(?<=the deployment )|(?<=for deployment ))%b(?:(?:, %b)++(?= needs))?" % (_NAME, _NAME)
)
"""One of no team has no prefix by which to know it."""
_START = re.compile(rb"\bs-[0-9a-f]{19}(?:[\w.-]*\w)?+(?!' is not a known start)")
"""An id that the caller gave must read the same whether it is another's or nobody's."""
_HIDDEN = b"(another team's)"


@dataclass(frozen=True, slots=True)
class Viewer:
    """A handler that takes one as `viewer` is open to teams' tokens, and must show only what this allows."""

    team: str = ""
    """Empty for a token of the whole fleet, which sees everything."""
    teams: Collection[str] = ()
    starts: Mapping[str, Start] = field(default_factory=dict, compare=False)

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

        def hide_start(id: re.Match[bytes]) -> bytes:
            start = self.starts.get(id[0].decode())
            return id[0] if start is None or self.has(start) else _HIDDEN

        def in_field(found: re.Match[bytes]) -> bytes:
            if not found[1]:
                return found[0]
            text = _DEPLOYMENTS.sub(hide_deployments, _START.sub(hide_start, found[0]))
            return _PREFIXED.sub(hide, text)

        return _PROSE.sub(in_field, reply) if self.team else reply

    def may_read(self, notice: str) -> bool:
        """One that is about other teams' versions alone says more of them than their names."""
        versions = [name[0].decode() for name in _PREFIXED.finditer(notice.encode()) if b":" in name[0]]
        return all(map(self.may_use, versions)) or any(map(self.owns, versions))


WHOLE_FLEET = Viewer()
