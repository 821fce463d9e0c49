"""Keeps a Hugging Face cache that shows some copies. A keeper runs this, so it imports little."""

import os

COPIES = ".copies"
"""The folder of the cache that has the copies themselves."""
Entries = dict[str, str]
"""As `hub_entries` gives them for one copy."""


def merged(copies: list[Entries]) -> Entries:
    """Where several answer to one name, the first has it."""
    entries: Entries = {}
    folders: set[str] = set()
    for each in copies:
        for path, content in each.items():
            above = _folders_above(path)
            if path not in folders and entries.keys().isdisjoint((*above, path)):
                entries[path] = content
                folders.update(above)
    return entries


def update(cache: str, before: Entries, after: Entries) -> None:
    """Raises OSError. A reader finds each entry whole, and a snapshot before the name that leads to it."""
    needed = {folder for path in after for folder in _folders_above(path)}
    for path in before.keys() - after.keys():
        os.unlink(f"{cache}/{path}")
    for folder in sorted({each for path in before for each in _folders_above(path)} - needed, reverse=True):
        os.rmdir(f"{cache}/{folder}")
    for path, content in after.items():
        if before.get(path) == content:
            continue
        for folder in (f"{cache}/{each}" for each in _folders_above(path)):
            os.makedirs(folder, exist_ok=True)
            os.chmod(folder, 0o755)  # The server may give up root.
        draft = f"{cache}/.draft"
        if path.split("/")[1] == "snapshots":
            os.symlink("../" * path.count("/") + f"{COPIES}/{content}", draft)
        else:
            with open(draft, "wb") as file:
                file.write(content.encode())
            os.chmod(draft, 0o444)
        os.rename(draft, f"{cache}/{path}")


def _folders_above(path: str) -> list[str]:
    return [path[:at] for at, letter in enumerate(path) if letter == "/"]
