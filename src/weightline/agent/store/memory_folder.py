"""The folder in a tmpfs that has the files of an agent's in-memory copies. It outlasts the agent."""

import errno
import os
import shutil
import stat
from pathlib import Path

from weightline.agent import trees
from weightline.agent.memory_links import folder_behind, memory_folders
from weightline.agent.store import files
from weightline.agent.store.page_locks import has_memory_for


class MemoryFolder:
    """Any user can make a folder of its name after a reboot, so it counts only if it is the agent's."""

    def __init__(self, root: Path, memory_dir: str) -> None:
        self._root = root
        self._paths = memory_folders(root, memory_dir)
        self.path = self._paths[0]

    def names(self) -> list[str]:
        return [name for path in filter(_is_own, self._paths) for name in os.listdir(path)]

    def is_linked_from(self, link: str) -> bool:
        """Also if the files have gone."""
        return folder_behind(link, self.path) is not None

    def has_target_of(self, link: str) -> bool:
        return _is_own(os.path.dirname(os.readlink(link)))

    def make(self, link: str, size: int) -> None:
        """Makes an empty folder, and a link to it with the same name. Raises OSError."""
        if not os.path.lexists(self.path):
            os.mkdir(self.path, 0o700)
        if not _is_own(self.path):
            raise OSError(errno.EEXIST, "it is another user's", self.path)
        # No more users can reach it than can reach the store.
        is_open = all(os.stat(folder).st_mode & stat.S_IXOTH for folder in (self._root, *self._root.parents))
        os.chmod(self.path, 0o711 if is_open else 0o700)
        self.free(name := os.path.basename(link))
        if shutil.disk_usage(self.path).free < size or not has_memory_for(size):
            raise OSError(errno.ENOSPC, "too little memory is free", self.path)
        trees.remove(link)
        files.make_folder(f"{self.path}/{name}")
        os.symlink(f"{self.path}/{name}", link)

    def free(self, name: str) -> None:
        for path in filter(_is_own, self._paths):
            trees.remove(f"{path}/{name}")


def _is_own(folder: str) -> bool:
    status = files.status_of(folder)
    return status is not None and stat.S_ISDIR(status.st_mode) and status.st_uid == os.geteuid()
