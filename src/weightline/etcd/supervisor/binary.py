"""Finding etcd, or installing it once into the user's cache."""

import asyncio
import fcntl
import logging
import os
import re
import shutil
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

from weightline.etcd.supervisor import debian
from weightline.records.reasons import Code, WeightlineError

# Earlier releases cannot found a cluster from a log that mentions a learner.
OLDEST_USABLE = (3, 4, 14)
OLD_SERIES = (3, 4)
OLDEST_MAINTAINED = (3, 5, 0)
FIRST_UNTESTED = (3, 6)
"""Founding edits etcd's log, whose format is no public interface, so each series must be tested first."""
# From each first release to before the second, a pause can make a linearizable read stale (etcd issue 20418).
_STALE_READERS = (((3, 4, 17), (3, 5, 28)), ((3, 6, 0), (3, 6, 9)))
_INSTALL_TIMEOUT_S = 300
_BY_HAND = "put the newest etcd 3.5 on PATH, or set `etcd_binary` in the controller's configuration"
log = logging.getLogger(__name__)


def find_etcd(configured: str | None, written_by: tuple[int, ...] = ()) -> Path:
    """Blocks, for seconds if it has to install. Many processes may call it at once.

    `written_by` is the series that wrote this controller's disk. That one is accepted even if it is untested,
    since no other could open the disk.
    """
    binary = named_etcd(configured) or _install_newest_etcd(written_by)
    if (version := etcd_version(binary)) < OLDEST_USABLE:
        raise WeightlineError(Code.BAD_CONFIG, f"{binary} is etcd {_dotted(version)}, too old; {_BY_HAND}")
    if version >= FIRST_UNTESTED and version[:2] != written_by:
        held = f", and the catalog was written by {_dotted(written_by)}" if written_by else ""
        raise WeightlineError(
            Code.BAD_CONFIG,
            f"{binary} is etcd {_dotted(version)}{held}; that series is untested, so {_BY_HAND}",
        )
    return binary


def named_etcd(configured: str | None) -> Path | None:
    named = configured or shutil.which("etcd")
    return Path(named) if named else None


def install_old_etcd() -> Path:
    """Installs etcd 3.4 from conda-forge, which has no later series."""
    binary = install_once(f"etcd >={_dotted(OLDEST_USABLE)},<{_dotted(OLDEST_MAINTAINED)}", "etcd")
    etcd_version(binary)
    return binary


def _install_newest_etcd(written_by: tuple[int, ...]) -> Path:
    series = _dotted(OLDEST_MAINTAINED[:2])

    def unpack(home: Path) -> None:
        debian.unpack("etcd-server", series, home)
        # On an older Debian the program may need a newer C library.
        etcd_version(home / "usr/bin/etcd")

    try:
        return _install_into_cache(f"etcd-{series}", "usr/bin/etcd", "Debian's packages", unpack)
    except WeightlineError as error:
        if written_by > OLD_SERIES:
            raise
        log.warning("falling back on etcd %s: %s", _dotted(OLD_SERIES), error)
        return install_old_etcd()


def age_notice(binary: Path) -> str | None:
    version = etcd_version(binary)
    if version < OLDEST_MAINTAINED:
        return f"etcd {_dotted(version)} is past its end of life and gets no security fixes; {_BY_HAND}"
    if version >= FIRST_UNTESTED:
        return f"Weightline is not tested with etcd {_dotted(version)}; restore a backup onto etcd 3.5"
    return None


def mismatch(binary: Path, written_by: tuple[int, ...]) -> str | None:
    """Why this etcd cannot open the disk, or None. It opens what its own series or the one before wrote."""
    version = etcd_version(binary)
    following = (written_by[0], written_by[1] + 1)
    if written_by <= version[:2] <= following:
        return None
    fix = (
        f"put etcd {_dotted(written_by)} back on this controller's PATH, or name it as `etcd_binary`"
        if version[:2] < written_by
        else f"run the newest etcd {_dotted(following)} on every controller first"
    )
    return f"{binary} is etcd {_dotted(version)}, and the catalog was written by {_dotted(written_by)}; {fix}"


def reads_soundly(release: str) -> bool:
    """Whether this release's linearizable reads can be trusted."""
    version = tuple(map(int, re.findall(r"\d+", release)[:3]))
    return len(version) == 3 and not any(first <= version < fixed for first, fixed in _STALE_READERS)


@cache
def etcd_version(binary: Path) -> tuple[int, ...]:
    try:
        output = subprocess.run([binary, "--version"], capture_output=True, text=True, timeout=60).stdout
    except (OSError, subprocess.TimeoutExpired) as error:
        raise WeightlineError(Code.BAD_CONFIG, f"cannot run {binary}: {error}; {_BY_HAND}") from None
    if not (found := re.search(r"etcd Version: (\d+)\.(\d+)\.(\d+)", output)):
        raise WeightlineError(Code.BAD_CONFIG, f"{binary} is not etcd; {_BY_HAND}")
    return tuple(map(int, found.groups()))


def install_once(spec: str, program: str) -> Path:
    """Installs a conda-forge package into the user's cache, unless that has been done."""

    def install(home: Path) -> None:
        # On a thread of its own, because the caller's may be running an event loop.
        with ThreadPoolExecutor(1) as thread:
            thread.submit(asyncio.run, _install(spec, home)).result()

    return _install_into_cache(program, f"bin/{program}", "conda-forge", install)


def _install_into_cache(name: str, program: str, source: str, install: Callable[[Path], None]) -> Path:
    home = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "weightline" / name
    binary, finished = home / program, home / "installed"
    if finished.exists() and binary.exists():
        return binary
    try:
        home.parent.mkdir(parents=True, exist_ok=True)
        with open(home.with_name(f"{name}.lock"), "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not (finished.exists() and binary.exists()):
                shutil.rmtree(home, ignore_errors=True)
                install(home)
                finished.touch()
    except Exception as error:  # rattler's errors share no base class.
        cause = str(error).partition("\n")[0] or type(error).__name__
        raise WeightlineError(
            Code.BAD_CONFIG,
            f"cannot install {name} from {source} into {home} ({cause}); put it on PATH yourself",
        ) from error
    return binary


async def _install(spec: str, home: Path) -> None:
    import rattler

    async with asyncio.timeout(_INSTALL_TIMEOUT_S):
        packages = await rattler.solve(
            ["conda-forge"], [spec], virtual_packages=rattler.VirtualPackage.detect()
        )
        await rattler.install(packages, target_prefix=home, show_progress=False)


def _dotted(version: tuple[int, ...]) -> str:
    return ".".join(map(str, version))
