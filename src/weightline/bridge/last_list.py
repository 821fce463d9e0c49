"""Keeps the directory in a file, for a restart while the catalog is away."""

import hashlib
import logging
import os
from pathlib import Path

import msgspec

from weightline.bridge.directory import Directory, Replica
from weightline.client.cluster_file import ClusterFile
from weightline.common.files import write_secret
from weightline.common.threads import in_thread
from weightline.records.base import Data
from weightline.records.reasons import WeightlineError

log = logging.getLogger(__name__)


class Saved(Data):
    reader: str = ""
    """A digest of the token and the site, since others must not be shown this list."""
    names: set[str] = set()
    replicas: dict[str, list[Replica]] = {}
    stand_ins: dict[str, Replica] = {}


class LastList:
    def __init__(self, folder: Path | None, listen: str, cluster_file: Path, site: str | None) -> None:
        folder = folder or Path(
            os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state", "weightline"
        )
        self._path = folder / f"bridge-{listen}.json"
        self._cluster_file, self._site = cluster_file, site
        try:
            self.saved = msgspec.json.decode(self._path.read_bytes(), type=Saved)
        except (OSError, ValueError) as error:
            log.info("there is no list from an earlier run: %s", error)
            self.saved = Saved()

    def fill_in(self, directory: Directory) -> None:
        """Gives the directory whatever the catalog has yet to tell it."""
        if not directory.is_known and not directory.is_shut_out and self.saved.reader == self._reader():
            log.warning("the catalog has not answered, so the list is that of %s", self._path)
            if directory.replicas is None:
                directory.replicas = self.saved.replicas
            directory.take_names(self.saved.names if directory.names is None else directory.names)

    async def keep(self, directory: Directory) -> None:
        while True:
            changed = directory.changed
            if directory.is_known:
                try:
                    names, replicas = directory.names or set(), directory.replicas or {}
                    content = msgspec.json.encode(Saved(self._reader(), names, replicas, directory.stand_ins))
                    await in_thread("list", self._write, content)
                except (OSError, WeightlineError) as error:
                    log.warning("cannot save the list for a restart: %s", error)
            await changed.wait()

    def _write(self, content: bytes) -> None:
        write_secret(self._path, content, durable=True)

    def _reader(self) -> str:
        token = ClusterFile.load(self._cluster_file).token
        return hashlib.sha256(msgspec.json.encode([token, self._site])).hexdigest()
