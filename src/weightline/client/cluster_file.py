"""The file that tells a client where a cluster is."""

import os
from pathlib import Path

import msgspec

from weightline.common.documents import read_json
from weightline.records.base import Data
from weightline.records.reasons import Code, WeightlineError

CLUSTER_VARIABLE = "WEIGHTLINE_CLUSTER"


class ClusterFile(Data):
    """The contents of `cluster.json`: the controllers, a token, and where to publish."""

    api: tuple[str, ...]
    """The controllers' URLs. Plain HTTP is refused except on loopback."""
    token: str
    """Any token. `up` and `init` write the admin one, so give other programs a copy with a weaker one."""
    ca_file: str | None = None
    """The authority that signed the controllers' certificates. Relative to the cluster file."""
    origin: str | None = None
    """Where `publish` uploads."""
    origin_token: str | None = None
    """The token for publishing to Weightline's own origin, if it differs from `token`."""
    origin_options: dict[str, str] = {}
    """Options for a bucket, such as `region`."""

    def __repr__(self) -> str:
        return f"ClusterFile(api={self.api})"

    @classmethod
    def load(cls, path: str | os.PathLike[str] | None = None) -> "ClusterFile":
        """Reads `path`, or else what WEIGHTLINE_CLUSTER names. A folder stands for its cluster.json."""
        file = locate(path)
        try:
            cluster = read_json(file, cls, "cluster file", warn=False)
        except WeightlineError as error:
            raise WeightlineError(Code.BAD_CONFIG, str(error)) from None
        if cluster.ca_file is None:
            return cluster
        return msgspec.structs.replace(cluster, ca_file=str(file.parent / Path(cluster.ca_file).expanduser()))


def locate(path: str | os.PathLike[str] | None) -> Path:
    path = path or os.environ.get(CLUSTER_VARIABLE)
    if not path:
        raise WeightlineError(
            Code.BAD_CONFIG, f"no cluster given; pass --cluster FILE or set {CLUSTER_VARIABLE}"
        )
    file = Path(path).expanduser()
    return file / "cluster.json" if file.is_dir() else file
