"""PyTorch's distributed checkpoints: a pickle, `.metadata`, says where in which file each tensor lies."""

import re
from typing import Any

from weightline.publish.formats.base import Contents, Reader
from weightline.publish.formats.pickles import Skimmer

METADATA = re.compile(r"(^|/)(__\d+)?\.metadata$")
BEGINNING = re.compile(rb"\x80[\x02-\x05].*torch\.distributed\.", re.DOTALL)


def metadata_for(name: str) -> list[str]:
    """The files beside this one that may describe it. Ranks that save on their own have one each.

    PaddlePaddle's files have the same suffix, but not PyTorch's leading underscores.
    """
    part = re.fullmatch(r"(__\d+)_.+\.distcp", name)
    return [".metadata", f"{part[1]}.metadata"] if part else []


def read(file: Reader) -> Contents:
    needs: dict[str, int] = {}

    class Place:
        def __setstate__(self, state: dict[str, Any]) -> None:
            path = str(state["relative_path"])
            needs[path] = max(needs.get(path, 0), int(state["offset"] + state["length"]))

    return Contents(needs=needs) if Skimmer(file, _StorageInfo=Place).skim() else Contents()
