"""The options `--base` and `--base-dir`."""

import logging
import os
from collections.abc import Callable

from weightline.records.base import Data
from weightline.records.names import check_version, shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import VersionView

log = logging.getLogger(__name__)


class BaseOption(Data):
    version: str
    folder: str | None = None
    """Or the file, if the base has only one."""
    repair: bool = False


def choose_base(
    version: str,
    known: VersionView | None,
    base: str | None,
    base_dir: str | os.PathLike[str] | None,
    repair: bool,
    saved: Callable[[str], VersionView | None],
) -> BaseOption | None:
    """None if no delta is to be made. `known` is what the version's name already stands for."""
    folder = None if base_dir is None else os.path.expanduser(base_dir)
    if base is None:
        if folder is not None:
            raise WeightlineError(Code.BAD_REQUEST, "--base-dir needs --base, which names the version in it")
        return None
    if base and ":" not in base and "/" not in base:
        message = f"--base takes a whole NAME:TAG, such as {version.partition(':')[0]}:{base}"
        raise WeightlineError(Code.BAD_REQUEST, message)
    check_version(base)
    if base == version:
        raise WeightlineError(
            Code.BAD_REQUEST, f"{version} cannot be its own --base; name an earlier version"
        )
    if folder is not None and not os.path.exists(folder):
        raise WeightlineError(Code.BAD_SOURCE, f"--base-dir {shown(folder)} is not a folder that exists")
    if (found := saved(base)) is None:
        message = f"--base {base} is not a saved version; `weightline versions` lists them"
        raise WeightlineError(Code.UNKNOWN_VERSION, message)
    if known and known.base != base:
        kept = f"its delta from {known.base}" if known.base else "no delta"
        log.warning("%s is saved already, with %s. To change that, use a new tag.", version, kept)
    elif found.purged:
        log.warning("No delta is made, since %s has been purged.", base)
    elif repair or not known:
        return BaseOption(base, folder, repair)
    return None
