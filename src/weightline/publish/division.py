"""Which of a version's files each machine of a replica gets."""

import os
import re
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import combinations

from weightline.common.documents import read_json
from weightline.publish.layouts.base import Verdict
from weightline.publish.selection import matches, readings_of
from weightline.records.base import Data
from weightline.records.names import shown
from weightline.records.parts import Parts, check_parts, check_repeats, in_order
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import MAX_MEMBERS
from weightline.records.views import VersionView

PartsTable = Mapping[int, Iterable[str]] | Mapping[str, Iterable[str]] | str | os.PathLike[str]
"""Patterns by rank, or a JSON file of them."""

_Table = dict[str, list[str] | str]
_PLACEHOLDER = re.compile(r"(?:(?<![0-9])0+)?\{rank(?::[0-9]*d?)?\}")
_NUMBER = re.compile("([0-9]+)")
_HOLE = "\0"
"""Stands for the rank, in a pattern and in a path. No path has this character."""


class Division(Data):
    machines: int = 1
    parts: Parts = ()
    gpus: int | None = None
    """How many of an engine's ranks each machine gets, if the layout has ranks."""


class Divider:
    """The options `--machines`, `--part`, `--parts` and `--whole`."""

    def __init__(
        self,
        source: str = "",
        machines: int | None = None,
        part: Iterable[str] | str = (),
        parts: PartsTable | None = None,
        whole: bool = False,
    ) -> None:
        self._source, self._machines, self._whole = source, machines, whole
        self._patterns = readings_of(part, source)
        self._table = None if parts is None else _read_table(parts)
        if bool(self._patterns) + (parts is not None) + whole > 1:
            raise _refusal("give only one of --part, --parts and --whole")
        if machines is not None and not 1 <= machines <= MAX_MEMBERS:
            raise _refusal(f"--machines must be from 1 to {MAX_MEMBERS}")

    def divide(self, paths: Sequence[str], layouts: Sequence[Verdict] = ()) -> Division:
        if self._patterns or self._table is not None:
            division = self._as_stated(self._by_patterns(paths) if self._patterns else self._by_table(paths))
        else:
            division = _by_layouts(self._machines or 1, () if self._whole else layouts)
        check_parts(paths, division.machines, division.parts)
        check_repeats(len(paths), division.parts)
        return division

    def divide_again(self, paths: Sequence[str], saved: VersionView) -> Division:
        """What is not stated stays as it was saved, so a repair needs no options."""
        is_stated = self._patterns or self._table is not None or self._whole
        if is_stated or self._machines not in (None, saved.machines):
            return self.divide(paths)
        return Division(saved.machines, saved.parts)

    def _by_patterns(self, paths: Sequence[str]) -> dict[int, list[str]]:
        files: defaultdict[int, list[str]] = defaultdict(list)
        for word, readings in self._patterns.items():
            if not _PLACEHOLDER.search(word):
                raise _refusal(f"--part {shown(word)} needs {{rank}} where the files' names have the rank")
            patterns = [_PLACEHOLDER.sub(_HOLE, reading) for reading in readings]
            if not (found := [(rank, path) for path in paths for rank in _ranks_in(path, patterns)]):
                raise _refusal(f"--part {shown(word)} matches nothing, so it gives rank 0 no files")
            for rank, path in found:
                files[rank].append(path)
        return files

    def _by_table(self, paths: Sequence[str]) -> dict[int, list[str]]:
        files: dict[int, list[str]] = {}
        known = set(paths)
        for rank, words in (self._table or {}).items():
            own = files[rank] = []
            for word, readings in readings_of(words, self._source).items():
                if not (found := [word] if word in known else [p for p in paths if matches(p, readings)]):
                    raise _refusal(
                        f"--parts gives rank {rank} the pattern {shown(word)}, which matches nothing"
                    )
                own += found
        return files

    def _as_stated(self, files: Mapping[int, list[str]]) -> Division:
        last = max(files, default=0)
        machines = self._machines or min(last + 1, MAX_MEMBERS)
        if (empty := next((rank for rank in range(machines) if not files.get(rank)), None)) is not None:
            raise _refusal(f"the patterns give rank {empty} no files; the ranks are 0 to {machines - 1}")
        if last >= machines:
            raise _refusal(
                f"the patterns also name rank {last}, but {machines} machines have the ranks 0 to "
                f"{machines - 1}; to give a machine the files of several GPUs, use --parts, or for vLLM and "
                "TensorRT-LLM only --machines"
            )
        return Division(machines, in_order(files[rank] for rank in range(machines)))


def _by_layouts(machines: int, layouts: Sequence[Verdict]) -> Division:
    """An engine's ranks are GPUs. Launchers number them machine by machine."""
    divided = [verdict for verdict in layouts if len(verdict.ranks) > 1]
    if machines == 1:
        return Division(gpus=max((len(each.ranks) for each in divided), default=None))
    parts: list[list[str]] = [[] for _ in range(machines)]
    for verdict in divided:
        gpus, odd = divmod(len(verdict.ranks), machines)
        if odd:
            raise _refusal(
                f"the {verdict.layout} at {shown(verdict.path)} has {len(verdict.ranks)} ranks, which "
                f"{machines} machines cannot share evenly; divide its files with --parts, or add --whole"
            )
        for rank, own in enumerate(verdict.ranks):
            parts[rank // gpus] += own
    if not divided:
        return Division(machines)
    return Division(machines, in_order(parts), max(len(each.ranks) for each in divided) // machines)


def _ranks_in(path: str, patterns: list[str]) -> set[int]:
    """A rank is a whole run of digits, so rank 1 never takes rank 10's files, and zeros may pad it."""
    pieces, ranks = _NUMBER.split(path), set()
    places: defaultdict[int, list[int]] = defaultdict(list)
    for index in range(1, len(pieces), 2):
        places[int(pieces[index])].append(index)
    for rank, indexes in places.items():
        for holes in combinations(indexes, patterns[0].count(_HOLE)):
            if matches("".join(_HOLE if at in holes else piece for at, piece in enumerate(pieces)), patterns):
                ranks.add(rank)
    return ranks


def _read_table(given: PartsTable) -> dict[int, list[str]]:
    if not isinstance(given, Mapping) and _PLACEHOLDER.search(os.fspath(given)):
        raise _refusal("--parts takes a JSON file; give a pattern as --part")
    stated = given if isinstance(given, Mapping) else read_json(os.fspath(given), _Table, "table of parts")
    table: dict[int, list[str]] = {}
    for key, words in stated.items():
        if not re.fullmatch("[0-9]{1,9}", str(key).strip()) or int(key) in table:
            raise _refusal(
                f'--parts has the key {shown(str(key))}; name each rank once, as "0", "1" and so on'
            )
        table[int(key)] = [words] if isinstance(words, str) else list(map(os.fspath, words))
    return table


def _refusal(problem: str) -> WeightlineError:
    return WeightlineError(Code.BAD_REQUEST, problem)
