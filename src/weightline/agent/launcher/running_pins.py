"""A file for each running `pin` start, whose server lives on when all of the agent's processes are killed.

Only a reboot ends such a pin unasked. So each file names its boot, and needs no sync. The files lie with the
agent's credentials, where neither a failing store nor an old one that is put back has a say.
"""

import asyncio
from contextlib import suppress
from pathlib import Path

from msgspec import DecodeError, json

from weightline.agent import host
from weightline.agent.launcher.launch_specs import Launched
from weightline.common.files import write_secret
from weightline.common.threads import in_thread
from weightline.records.base import Data
from weightline.records.reasons import Code, WeightlineError

FOLDER = "pins"


class _Saved(Data):
    boot: str
    folder: str
    """A copy of the file in another place is a clone's."""
    launched: Launched


class RunningPins:
    """Its changes reach the disk in the order in which they are asked for."""

    def __init__(self, credentials: Path) -> None:
        self._folder = credentials.resolve() / FOLDER
        self._own = host.BOOT_ID.read_text(), str(self._folder)
        self._turn = asyncio.Lock()

    def load(self) -> list[Launched]:
        """Those of this boot. It blocks, and raises WeightlineError."""
        found = []
        for path in sorted(self._folder.glob("*")):
            try:
                with suppress(DecodeError):  # Only a loss of power tears one.
                    saved = json.decode(path.read_bytes(), type=_Saved)
                    if (saved.boot, saved.folder) == self._own and saved.launched.start.name == path.name:
                        found.append(saved.launched)
                        continue
            except OSError as error:
                message = f"cannot read {path}, which says what a `pin` start holds: {error.strerror}"
                raise WeightlineError(Code.BAD_CONFIG, message) from None
            if path.name.startswith(("s-", ".s-")):  # A start's id, or a draft under it.
                with suppress(OSError):
                    path.unlink()
        return found

    async def add(self, launched: Launched) -> None:
        """Raises OSError."""
        content = json.encode(_Saved(*self._own, launched))
        async with self._turn:
            await in_thread("pins", write_secret, self._folder / launched.start.name, content)

    async def remove(self, start_id: str) -> None:
        async with self._turn:
            with suppress(OSError):  # The next agent then keeps the pin until the catalog ends it again.
                await in_thread("pins", (self._folder / start_id).unlink)
