"""What a pin is to the store."""

from typing import NamedTuple

from weightline.records.starts import Owner


class Pin(NamedTuple):
    """A claim on some versions. Their room is reserved in one step, and one pass verifies them all."""

    id: str
    owner: Owner | None
    """None if it is for a server that the agent launches."""
    versions: tuple[str, ...]
