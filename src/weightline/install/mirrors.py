"""The folder of a further `weightline origin`, for a cluster that is running."""

from itertools import count
from pathlib import Path

import msgspec

from weightline.common import config
from weightline.common.config import CONFIG_NAME, OriginConfig
from weightline.install.addresses import ORIGIN_PORT, Endpoint
from weightline.install.cluster import certify_origin
from weightline.install.initialise import OWN_MIRRORS, note_own_mirror
from weightline.install.replacement import NEXT_AUTHORITIES, authority_at, shared_origin_authority
from weightline.records.mirrors import FIRST_NAME
from weightline.records.reasons import Code, WeightlineError


def prepare_mirror(folder: Path, host: str) -> tuple[Path, str]:
    """Returns its folder and URL. It has no tokens yet, since only the origin's host has those."""
    endpoint = Endpoint.parse("HOST", host, ORIGIN_PORT)
    nodes = authority_at(None, folder, "nodes")
    if shared_origin_authority(folder) or (folder / NEXT_AUTHORITIES).exists():
        message = (
            "use the folder of the site that made the origin, and finish replacing its authorities first"
        )
        raise WeightlineError(Code.CONFLICT, message)
    names = (f"{FIRST_NAME}{number}" for number in count(2))
    name = next(
        each for each in names if not ((folder / each).exists() or (folder / OWN_MIRRORS / each).exists())
    )
    (home := folder / name).mkdir(mode=0o700)
    certify_origin(home, endpoint.url, nodes)
    files = {"tokens_file": "tokens.toml", "read_token_file": "origin-read.token"}
    settings = {"dir": "data", "listen": endpoint.listen(), "credentials": "credentials", **files}
    config.save(home / CONFIG_NAME, msgspec.convert(settings, OriginConfig))
    note_own_mirror(folder, name, endpoint.url)
    return home, endpoint.url
