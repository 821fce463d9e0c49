"""The entries of a Hugging Face cache by which `from_pretrained` finds a copy."""

import re
from collections.abc import Mapping
from hashlib import sha1

from weightline.records.machines import copy_folder
from weightline.records.names import version_of

_ID = r"\w[\w.-]{0,95}(?:/\w[\w.-]{0,95})?"
_SOURCE = re.compile(rf"({_ID})@([0-9a-f]{{40}})((?:/(?!\.\.?(?:/|$))[^/\0]{{1,200}}){{0,8}})", re.ASCII)


def hub_entries(copy: str, sources: Mapping[str, str]) -> dict[str, str]:
    """By path, the copy's folder for each link under `snapshots`, and the text of each file under `refs`.

    `sources` is `Orders.hub_sources`. Its own name gets a commit that is made up, since it is the hub's
    name for a model only by chance.
    """
    name, _, tag = version_of(copy).rpartition(":")
    found = _SOURCE.fullmatch(sources.get(version_of(copy), ""))
    # The hub's client looks for a revision of 40 hexadecimal digits only among the commits.
    made_up = tag if re.fullmatch("[0-9a-f]{40}", tag) else sha1(copy.encode()).hexdigest()
    aliases = [(name, made_up, "")] if re.fullmatch(_ID, name) else []
    entries = {}
    for repo, commit, within in (*aliases, *([found.groups()] if found else ())):
        folder = f"models--{repo.replace('/', '--')}"
        entries[f"{folder}/snapshots/{commit}{within}"] = copy_folder(copy)
        entries |= {f"{folder}/refs/{ref}": commit for ref in ("main", tag)}
    return entries
