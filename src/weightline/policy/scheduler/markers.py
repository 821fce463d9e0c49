"""Ends the usage markers of release 0.9.0."""

from msgspec.structs import replace

from weightline.policy.markers import round_of
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.catalog import Deletion
from weightline.records.commands import AboutImports, MarkImport
from weightline.records.imports import ImportMark, ImportRound, ImportTrace
from weightline.records.reasons import Code, WeightlineError


def apply(cache: SchedulerCache, command: AboutImports) -> None:
    if not isinstance(command, MarkImport) or command.borrower:
        raise WeightlineError(Code.CONFLICT, "the leader keeps no usage markers", "upgrade_unfinished")
    state, present = cache.state, round_of(cache.state)
    if not (present and present.number == command.round):
        return
    if command.is_withdrawn:
        for kind in (ImportRound, ImportTrace, ImportMark):
            for name in list(state.tables[kind]):
                cache.write(Deletion(kind, name))
    else:
        mark = state.import_marks.get(command.version) or ImportMark(command.version)
        cache.write(replace(mark, at=cache.now, ended_in=""))
