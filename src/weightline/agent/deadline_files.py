"""A machine's deadlines, as files beside its key, so that they outlast its agent.

`weightline leave` adds one, and the agent removes it once the catalog has it. The agent keeps the catalog's
own in one more. Their times are on the host's monotonic clock, so they count only until it boots again.
"""

import logging
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from weightline.agent.host import BOOT_ID
from weightline.common.files import write_secret
from weightline.common.threads import in_thread, poll
from weightline.records.deadlines import Deadline

LOOK_EVERY_S = 0.25
_ORDERED, _ASKED = "deadline.json", "leave-"

log = logging.getLogger(__name__)


def ask_to_leave(folder: Path, deadline: Deadline) -> Path:
    _write(path := folder / f"{_ASKED}{deadline.id}.json", deadline)
    return path


class DeadlineFiles:
    """The agent's side."""

    def __init__(self, folder: Path, found: Callable[[Deadline, bool], None]) -> None:
        """`found` is also told whether the catalog has that deadline."""
        self._folder, self._found = folder, found
        self._saved = _read(folder / _ORDERED)
        self._taken: dict[str, Deadline | None] = {}
        if self._saved:
            found(self._saved, True)

    async def follow(self, ordered: Callable[[], Deadline | None], is_unheard: Callable[[str], bool]) -> None:
        def new() -> list[str]:
            with suppress(OSError):
                return [n for n in os.listdir(self._folder) if n.startswith(_ASKED) and n not in self._taken]
            return []

        def heard() -> list[str]:
            return [name for name, each in self._taken.items() if each and not is_unheard(each.id)]

        while True:
            done = heard()
            if (present := ordered()) != self._saved:
                self._saved = present
                await in_thread("disk", self._save, present)
            for name in await in_thread("disk", new):
                self._taken[name] = deadline = await in_thread("disk", _read, self._folder / name)
                self._found(deadline, False) if deadline else done.append(name)
            for name in done:
                self._taken[name] = None
                with suppress(OSError):
                    await in_thread("disk", os.unlink, self._folder / name)
            await poll("deadlines", LOOK_EVERY_S, lambda: ordered() != self._saved or heard() or new())

    def _save(self, deadline: Deadline | None) -> None:
        """On a full disk it leaves none, since the old one may have been called off."""
        try:
            if deadline:
                _write(self._folder / _ORDERED, deadline)
                return
        except OSError as error:
            log.warning("cannot save the deadline of this machine's drain: %s", error)
        with suppress(OSError):
            (self._folder / _ORDERED).unlink()


def _write(path: Path, deadline: Deadline) -> None:
    write_secret(path, msgspec.json.encode((BOOT_ID.read_text(), deadline)))


def _read(path: Path) -> Deadline | None:
    try:
        boot, deadline = msgspec.json.decode(path.read_bytes(), type=tuple[str, Deadline])
    except (OSError, msgspec.DecodeError):
        return None
    return deadline if boot == BOOT_ID.read_text() else None
