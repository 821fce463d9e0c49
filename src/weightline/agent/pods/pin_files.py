"""The files that tell the next agent process which Pods hold pins.

They only keep copies from being evicted, and allow no mount. So they are not synced, and one that is lost or
torn costs only the Pod's start: its mounts still keep its copies, and the driver has it adopted.
"""

import logging
from pathlib import Path

import msgspec

from weightline.common.files import write_secret
from weightline.policy.agent.events import PodPin

log = logging.getLogger(__name__)


def load(folder: Path) -> tuple[PodPin, ...]:
    pins = []
    for path in sorted(folder.glob("*")):
        try:
            pin = msgspec.json.decode(path.read_bytes(), type=PodPin)
            if pin.start.owner is None or pin.start.owner.uid != path.name:
                raise ValueError("it is not named for its Pod")
            pins.append(pin)
        except (OSError, ValueError, msgspec.DecodeError) as error:
            log.warning("dropping the pin file %s: %s", path, error)
            save(folder, path.name, None)
    return tuple(pins)


def save(folder: Path, uid: str, pin: PodPin | None) -> bool:
    """Returns whether it worked."""
    try:
        if pin:
            write_secret(folder / uid, msgspec.json.encode(pin))
        else:
            (folder / uid).unlink(missing_ok=True)
    except OSError as error:
        log.warning("cannot update the pin file %s: %s", folder / uid, error)
        return False
    return True
