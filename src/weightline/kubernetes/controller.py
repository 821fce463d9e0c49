"""A controller in a StatefulSet: it takes its folder from an archive of what `weightline init` made.

The archive is laid over the volume at every start, so tokens and certificates are changed in one place, and
a volume that was lost comes back with the present ones.
"""

import tarfile
import tomllib
from contextlib import suppress
from pathlib import Path, PurePosixPath
from urllib.parse import urlsplit

from httpx2 import HTTPError
from lightkube import ApiError, Client
from lightkube.models.meta_v1 import ObjectMeta
from lightkube.resources.core_v1 import ConfigMap

from weightline.common.config import CONFIG_NAME
from weightline.common.files import write_secret
from weightline.kubernetes.api import kube_config
from weightline.records.reasons import Code, WeightlineError

_FOUNDING_RIGHT = PurePosixPath("etcd-credentials/bootstrap")
_FOR_CLIENTS = ("cluster.json", "ca.pem")

Files = dict[PurePosixPath, bytes]


def unpack(archive: Path, host: str, volume: Path) -> Path:
    """Returns the folder of the controller that `init` put at `host`."""
    files = _read(archive)
    folder = _folder_for(host, files, archive)
    own = {path.relative_to(folder): data for path, data in files.items() if folder in path.parents}
    home = volume / "controller"
    mark = f"{host.partition('.')[0]}-founded"
    if own.pop(_FOUNDING_RIGHT, None) is None:
        # The chart knows members by their marks, so one that was added later leaves one too.
        with suppress(WeightlineError):
            _take_founding_right(mark)
    elif not (home / CONFIG_NAME).exists() and _take_founding_right(mark):
        write_secret(home / _FOUNDING_RIGHT, b"", durable=True)
    for path, data in own.items():
        write_secret(home / path, data, durable=True)
    for name in _FOR_CLIENTS:
        if (client_file := files.get(folder.parent / name)) is not None:
            write_secret(volume / name, client_file)
    return home


def _read(archive: Path) -> Files:
    try:
        with tarfile.open(archive) as tar:
            opened = ((PurePosixPath(each.name), tar.extractfile(each)) for each in tar if each.isfile())
            return {path: file.read() for path, file in opened if file and ".." not in path.parts}
    except (OSError, tarfile.TarError) as error:
        raise WeightlineError(Code.BAD_CONFIG, f"cannot read {archive} as a tar archive: {error}") from None


def _folder_for(host: str, files: Files, archive: Path) -> PurePosixPath:
    for path in (path for path in files if path.name == CONFIG_NAME):
        try:
            table = tomllib.loads(files[path].decode("utf-8-sig"))
        except ValueError as error:
            raise WeightlineError(Code.BAD_CONFIG, f"{path} in {archive}: {error}") from None
        for member in table.get("members", ()):
            if member.get("name") == table.get("name") and urlsplit(member.get("api")).hostname == host:
                return path.parent
    message = f"{archive} has no controller for this Pod; give `weightline init` the host {host}"
    raise WeightlineError(Code.BAD_CONFIG, message)


def _take_founding_right(name: str) -> bool:
    """True once only. Otherwise a majority that lost its volumes would begin an empty catalog unasked."""
    note = {"note": "This controller has had its one right to found an empty catalog."}
    try:
        Client(kube_config()).create(ConfigMap(metadata=ObjectMeta(name=name), data=note))
    except HTTPError as error:
        if isinstance(error, ApiError) and error.status.code == 409:
            return False
        raise WeightlineError(Code.BAD_CONFIG, f"cannot create the ConfigMap {name}: {error}") from None
    return True
