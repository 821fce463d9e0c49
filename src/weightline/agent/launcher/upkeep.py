"""The thread of a keeper that looks after a running server's root. It may wait for a disk."""

import errno
import os
import select
import time

from weightline.agent.launcher import view
from weightline.agent.launcher.keeper_record import Reader

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    from weightline.agent.launcher.private_copy import PrivateCopy

_LOOK_EVERY_S = 1.0
_RETRY_S = 0.05
"""Nothing tells when the last file of a copy is closed."""


class Upkeeper:
    """Mounts and unmounts the copies that the agent asks for, and follows the machine's replaced files."""

    def __init__(
        self, upkeep: view.Upkeep, private: "PrivateCopy | None", record: int, tell: "Callable[..., None]"
    ) -> None:
        self._covers, self._files, self._twins = upkeep
        self._private = private
        self._record = Reader(record)
        self._tell = tell
        self._asked, self._ask = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)

    def wake(self) -> None:
        """Says that the record has a new request."""
        try:
            os.write(self._ask, b".")
        except BlockingIOError:
            return

    def run(self) -> None:
        """It ends only by raising OSError."""
        events = select.poll()
        events.register(self._asked, select.POLLIN)
        if self._covers:
            # The table changes when a cover is lost with its file.
            events.register(os.open("/proc/self/mountinfo", os.O_RDONLY), select.POLLPRI)
        is_waiting, look_at = self._answer(), time.monotonic() + _LOOK_EVERY_S
        while True:
            ready = {each for each, _ in events.poll(1000 * (_RETRY_S if is_waiting else _LOOK_EVERY_S))}
            if self._asked in ready:
                os.read(self._asked, 4096)
            if self._asked in ready or is_waiting:
                is_waiting = self._answer()
            view.cover_again(self._covers)
            if time.monotonic() >= look_at:
                view.show_again(self._files)
                look_at = time.monotonic() + _LOOK_EVERY_S / 2

    def _answer(self) -> bool:
        """Carries out the open requests. Says whether one of them waits for the server."""
        notes, is_waiting = self._record.read()[1], False
        for name, (serial, folder, wanted) in notes.requests.items():
            if notes.answers.get(name, (0,))[0] == serial:
                continue
            failure = None
            try:
                view.attach(name, folder) if wanted else self._detach(name, folder)
            except OSError as error:
                if error.errno == errno.EBUSY and not wanted:
                    is_waiting = True
                    continue
                failure = str(error.strerror)
            self._tell(answers={name: (serial, failure)})
        return is_waiting

    def _detach(self, name: str, folder: str) -> None:
        if self._private and self._private.committed == folder:
            self._private.withdraw()
            self._private = None
        view.detach(name, folder, self._twins.get(folder))
