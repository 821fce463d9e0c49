"""A scripted stream of one start's events, for the client's tracker."""

from queue import SimpleQueue

import msgspec

from weightline.client import State
from weightline.records.views import StartView

PATIENCE_S = 60


def view(state: State, attempt: int = 1) -> StartView:
    blank = StartView(**dict.fromkeys(StartView.__struct_fields__))
    return msgspec.structs.replace(blank, id="s", state=state, attempt=attempt)


class Stream:
    last_id: str | None = None

    def __init__(self) -> None:
        self.script: SimpleQueue[StartView | Exception | None] = SimpleQueue()

    def __enter__(self) -> "Stream":
        return self

    def __exit__(self, *exception: object) -> None:
        pass

    def close(self) -> None:
        self.script.put(None)

    def __iter__(self):
        while (step := self.script.get()) is not None:
            if isinstance(step, Exception):
                raise step
            yield step
