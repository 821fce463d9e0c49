"""Makes and ends the marks without which a site may not use a version that another has saved."""

from msgspec.structs import replace

from weightline.policy.imports import is_held, is_unmarked, round_of, trace_of
from weightline.policy.needs import needs_for
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.retention import note_gap
from weightline.policy.scheduler.versions import refuse_if_retired
from weightline.records.catalog import Deletion
from weightline.records.commands import AboutImports, BeginRound, EndMarks, MarkImport, NotePulse
from weightline.records.imports import ImportMark, ImportRound
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import StartSpec

MOST_TRACED = 16


def apply(cache: SchedulerCache, command: AboutImports) -> None:
    state, present, trace = cache.state, round_of(cache.state), trace_of(cache.state)
    match command:
        case MarkImport(version=name):
            mark = state.import_marks.get(name) or ImportMark(name)
            if command.borrower:
                refuse_if_retired(cache, StartSpec(name))
                number = max(command.round, mark.lent.get(command.borrower, 0))
                cache.write(replace(mark, lent=mark.lent | {command.borrower: number}))
            elif present and present.number == command.round:
                cache.write(replace(mark, at=cache.now, ended_in=""))
                cache.write(replace(trace, marked=(*trace.marked, name)[-MOST_TRACED:]))
        case NotePulse():
            cache.write(replace(trace, pulses=trace.pulses | {command.store: command.key}))
        case EndMarks() if present and present.generation == cache.generation:
            _end(cache, command, present)
        case BeginRound(round=new):
            if new.generation != cache.generation or (present and present.number >= new.number):
                raise WeightlineError(Code.CONFLICT, "another round has begun meanwhile")
            note_gap(cache)
            for name in sorted(state.import_rounds.keys() - {new.name}):
                cache.write(Deletion(ImportRound, name))
            cache.write(new)
            pulses = trace.pulses if present and present.era == new.era else {}
            cache.write(replace(trace, round=new.number, pulses=pulses, marked=()))


def _end(cache: SchedulerCache, command: EndMarks, present: ImportRound) -> None:
    state = cache.state
    needed = {need.version for need in needs_for(state, command.versions)}
    needed |= {each.shared_cache.version for each in state.deployments.values() if each.shared_cache}
    for name in command.versions:
        mark, version = state.import_marks.get(name) or ImportMark(name), state.versions.get(name)
        lent = {site: number for site, number in mark.lent.items() if number >= command.rounds.get(site, 0)}
        if lent or is_held(state, name) or name in needed:
            if lent != mark.lent:
                cache.write(replace(mark, lent=lent))
        elif version and not version.purged:
            if not is_unmarked(state, name):
                cache.write(replace(mark, ended_in=present.era, lent={}))
        elif name in state.import_marks:
            cache.write(Deletion(ImportMark, name))
