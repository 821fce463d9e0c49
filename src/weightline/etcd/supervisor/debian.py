"""Unpacking a program from Debian's packages into a folder, without root and without changing the system.

apt checks the package's SHA-256 against an index that Debian has signed.
"""

import re
import subprocess
import tempfile
from pathlib import Path

KEYRING = Path("/usr/share/keyrings/debian-archive-keyring.gpg")
SUITES = ("trixie", "forky")
_TIMEOUT_S = 300


def unpack(package: str, series: str, folder: Path) -> None:
    """Takes the newest release of that series in SUITES, from the mirror that this host uses. Blocks."""
    failures = []
    for mirror in _mirrors() if KEYRING.exists() else ():
        try:
            return _unpack_from(mirror, package, series, folder)
        except OSError as error:
            failures.append(error)
    raise failures[0] if failures else OSError("this host does not use Debian's packages")


def _mirrors() -> list[str]:
    """The host's sources that may be Debian's archive, likeliest first. Only the signature tells for sure."""
    form = "$(REPO_URI) $(RELEASE) $(COMPONENT)"
    lines = _run("apt-get", "indextargets", "--no-release-info", "--format", form).splitlines()
    uris = [line.split()[0] for line in lines if line.endswith(" main") and "-security " not in line]
    return sorted(dict.fromkeys(uris), key=lambda uri: "debian" not in uri)


def _unpack_from(mirror: str, package: str, series: str, folder: Path) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        state = Path(scratch)
        (state / "lists" / "partial").mkdir(parents=True)
        sources = (f"deb [signed-by={KEYRING}] {mirror} {suite} main\n" for suite in SUITES)
        (state / "sources.list").write_text("".join(sources))
        settings = {
            "Dir::Etc::SourceList": state / "sources.list",
            "Dir::Etc::SourceParts": "/dev/null",
            "Dir::State::Lists": state / "lists",
            "Dir::State::Status": "/dev/null",
            "Dir::Cache": state,
            "Acquire::Languages": "none",
            "Acquire::Retries": 1,
            "Acquire::http::Timeout": 15,
        }
        options = [f"-o{name}={value}" for name, value in settings.items()]
        # The host's hooks are for its own lists, and its other settings, such as a proxy, still apply.
        (state / "apt.conf").write_text("#clear APT::Update;\n")
        options.append(f"-c{state / 'apt.conf'}")
        _run("apt-get", *options, "update")
        listed = _run("apt-cache", *options, "madison", package)
        # apt lists the newest first.
        if not (found := re.search(rf"\| *({re.escape(series)}\.\S+) *\|", listed)):
            raise OSError(f"Debian's mirror offered no {package} {series}")
        _run("apt-get", *options, "download", f"{package}={found[1]}", cwd=state)
        _run("dpkg-deb", "--extract", next(state.glob("*.deb")), folder)


def _run(*command: str | Path, cwd: Path | None = None) -> str:
    done = subprocess.run(
        command, cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=_TIMEOUT_S
    )
    if done.returncode:
        raise OSError(f"{command[0]} failed: {done.stderr.strip().rpartition(chr(10))[2]}")
    return done.stdout
