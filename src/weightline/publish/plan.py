"""What a publish would save, on what evidence, and which findings stand in its way."""

import logging
from collections.abc import Iterable, Sequence

from weightline.publish.division import Division
from weightline.publish.layouts.base import Finding, Verdict
from weightline.publish.selection import readings_of
from weightline.records.base import Data
from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError

log = logging.getLogger(__name__)


class PlannedFile(Data):
    path: str
    bytes: int
    evidence: tuple[str, ...]
    """What bears it out: its layouts, its own header, a digest that the source states, the check."""


class PublishPlan(Data):
    files: tuple[PlannedFile, ...]
    folders: tuple[str, ...]
    layouts: tuple[Verdict, ...]
    findings: tuple[Finding, ...]
    """Those that refuse the publish."""
    accepted: tuple[Finding, ...]
    is_saved: bool = False
    """The name has these bytes already, so they were not inspected."""
    division: Division = Division()
    source: str = ""
    """What `published_from` will be."""


class Incomplete(WeightlineError):
    """The model seems not to be whole. The message gives the first finding, and `plan` has all."""

    def __init__(self, plan: PublishPlan) -> None:
        first, more = plan.findings[0], len(plan.findings) - 1
        message = (
            f"{shown(first.path)} {first.problem}; if this is meant, add --accept "
            f"{shown(first.lacks or first.path)}, or --allow-incomplete to accept every finding"
        )
        super().__init__(Code.BAD_SOURCE, message + f" ({more} more, which --dry-run lists)" * bool(more))
        self.plan, self.args = plan, (plan,)


class Waivers:
    """The findings that the user accepts. A path is taken as typed, and is no pattern."""

    def __init__(self, source: str, accept: Iterable[str] | str = (), everything: bool = False) -> None:
        readings = readings_of(accept, source).items()
        self._words = {word: [path.lstrip("/") for path in paths] for word, paths in readings}
        self._paths = {path for paths in self._words.values() for path in paths} - {""}
        self.everything = everything

    def cover(self, finding: Finding) -> bool:
        return self.everything or finding.path in self._paths or finding.lacks in self._paths

    def tell_of_unused(self, findings: Sequence[Finding]) -> None:
        about = {path for finding in findings for path in (finding.path, finding.lacks) if path}
        if unused := [word for word, paths in self._words.items() if about.isdisjoint(paths)]:
            log.warning("No finding is about --accept %s.", ", ".join(map(shown, unused)))
