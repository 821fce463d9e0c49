"""What the driver has mounted, kept in each Pod's own folder so that it outlasts the driver.

The kubelet removes that folder with the Pod, and the notes with it.
"""

import logging
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import msgspec

from weightline.common.files import write_secret
from weightline.kubernetes.pods import DRIVER
from weightline.protocol.volumes import Acquire

log = logging.getLogger(__name__)

_SUFFIX = ".note"


def name_of(target: str) -> str:
    """Of its note, and of its link in the turnstile."""
    return sha256(target.encode()).hexdigest()[:16]


class Notes:
    """`mounted` has the call that each target was mounted for."""

    def __init__(self, kubelet_dir: Path) -> None:
        self.mounted: dict[str, Acquire] = {}
        self._pods = kubelet_dir / "pods"
        for path in self._pods.glob(f"*/plugins/{DRIVER}/*{_SUFFIX}"):
            try:
                call = msgspec.json.decode(path.read_bytes(), type=Acquire)
                self.mounted[call.target] = call
            except (OSError, msgspec.DecodeError) as error:
                log.warning("passing over %s: %s", path, error)

    def named(self, name: str) -> Acquire | None:
        return next((call for target, call in self.mounted.items() if name_of(target) == name), None)

    def add(self, call: Acquire) -> None:
        """Raises OSError. A note is not synced, since no mount outlasts a reboot."""
        write_secret(self._path(call), msgspec.json.encode(call))
        self.mounted[call.target] = call

    def remove(self, target: str) -> None:
        if call := self.mounted.pop(target, None):
            with suppress(OSError):  # A note counts only while its target is mounted.
                self._path(call).unlink()

    def _path(self, call: Acquire) -> Path:
        return self._pods / call.owner.uid / "plugins" / DRIVER / f"{name_of(call.target)}{_SUFFIX}"
