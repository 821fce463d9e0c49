"""The store's links to copies in memory, which also tell of folders under an earlier `memory_dir`."""

import os
from contextlib import suppress
from pathlib import Path

from weightline.policy.agent import layout


def memory_folders(root: Path, memory_dir: str) -> list[str]:
    """The present one first. A copy stays where it was made until it goes."""
    folders = [present := layout.memory_folder(str(root), memory_dir)]
    for top in (layout.COPIES, layout.STAGING):
        with suppress(OSError):  # The survey reports a store that cannot be listed.
            folders += filter(None, (folder_behind(str(link), present) for link in (root / top).iterdir()))
    return list(dict.fromkeys(folders))


def folder_behind(link: str, present: str) -> str | None:
    """The one of this store's folders in memory that it leads into, even if the files have gone."""
    ending = f"/{os.path.basename(present)}/{os.path.basename(link)}"
    is_ours = os.path.islink(link) and os.readlink(link).endswith(ending)
    return os.path.dirname(os.readlink(link)) if is_ours else None
