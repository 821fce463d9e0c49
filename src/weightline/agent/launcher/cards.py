"""NVIDIA's cards on this machine, and the devices through which a server reaches its own."""

import logging
import os
import re
import subprocess
from collections.abc import Sequence
from glob import glob
from pathlib import Path
from typing import NamedTuple

from weightline.records.reasons import Code, WeightlineError

log = logging.getLogger(__name__)

_ANSWER_WAIT_S = 10.0
_CONTROL, _UNIFIED_MEMORY, _CARD = "/dev/nvidiactl", "/dev/nvidia-uvm", "/dev/nvidia"
_DRIVER, _SLICES = "/proc/driver/nvidia/gpus", "/proc/driver/nvidia-caps/mig-minors"


class Device(NamedTuple):
    """A GPU or one of its MIG slices, as nvidia-smi lists it."""

    uuid: str
    gpu: str
    """The whole GPU's number."""
    model: str
    slice: str = ""
    """Its number on that GPU."""


class _Card(NamedTuple):
    minor: str
    """The number of its device, which need not be nvidia-smi's."""
    bus: str = ""
    uuid: str = ""


class Share(NamedTuple):
    """What one server gets."""

    devices: list[str] | None
    """None if it has GPUs that are not NVIDIA's."""
    names: tuple[str, ...]
    """As CUDA and nvidia-smi call them where only these devices exist."""


class Cards:
    """A number is always nvidia-smi's, which goes by the bus."""

    def __init__(self) -> None:
        self.listing: list[Device] = []
        self._cards: list[_Card] = []
        self._instances: dict[tuple[str, str], tuple[str, str]] = {}
        """By a card's minor number and a slice's number, the ids of its GPU instance and compute instance."""
        self._has_woken = False

    @property
    def is_outdated(self) -> bool:
        """The driver makes its devices at their first use after a boot, which a confined server cannot."""
        if not os.path.exists(_CONTROL):
            return os.path.exists(_DRIVER)
        return not (self._has_woken and os.path.exists(_UNIFIED_MEMORY)) or len(_minors()) != len(self._cards)

    def look(self) -> None:
        """It blocks."""
        listing: list[Device] = []
        lines = r"(?m)^(?:GPU (\d+): (.*)| +MIG .*?(\d*):?) \(UUID: (\S+)\)"
        for gpu, model, part, uuid in re.findall(lines, _output("nvidia-smi", "-L")):
            if gpu or listing:
                listing.append(Device(uuid.lower(), gpu or listing[-1].gpu, model or listing[-1].model, part))
        self.listing = listing or self.listing
        if os.path.exists(_CONTROL) and not os.path.exists(_UNIFIED_MEMORY):
            _output("nvidia-modprobe", "-u", "-c", "0")
        if any(device.slice for device in listing):
            self._instances = _instances(_output("nvidia-smi", "-q"))
        self._cards, self._has_woken = _cards(), os.path.exists(_CONTROL)

    def share(self, names: Sequence[str]) -> Share:
        """A number beyond the last card means none, as it does to CUDA. Raises WeightlineError."""
        if not (names and self._cards):
            return Share(None if names else [], tuple(names))
        own = {name: card for name in names if (card := self._card_of(name))}
        order = [card for card in self._cards if card in own.values()]
        devices = [path for name, card in own.items() for path in self._devices_of(name, card)]
        inside = (str(order.index(card)) if name.isdecimal() else name for name, card in own.items())
        return Share(devices, tuple(inside))

    def _card_of(self, name: str) -> _Card | None:
        if name.isdecimal():
            uuids = {device.uuid for device in self.listing if int(device.gpu) == int(name)}
            listed = [card for card in self._cards if card.uuid in uuids]
            if uuids and not listed and len({each.gpu for each in self.listing}) != len(self._cards):
                message = f"`nvidia-smi -L` lists GPU {name}, but no device in /dev is known to be that card"
                raise WeightlineError(Code.BAD_CONFIG, message)
            is_unlisted = not uuids and self.listing
            return None if is_unlisted else next(iter(listed or self._cards[int(name) :]), None)
        numbers = {device.gpu for device in self.listing if device.uuid.startswith(name.lower())}
        found = [card for card in self._cards if card.uuid.startswith(name.lower())]
        found = found or [*filter(None, map(self._card_of, numbers))]
        if len(found) != 1:
            message = f"neither the driver nor `nvidia-smi -L` shows which card {name} is"
            raise WeightlineError(Code.BAD_CONFIG, message)
        return found[0]

    def _devices_of(self, name: str, card: _Card) -> list[str]:
        drawing = glob(f"/dev/dri/by-path/pci-{card.bus}-*")
        part = next((each.slice for each in self.listing if each.uuid.startswith(name.lower())), "")
        gpu, compute = self._instances.get((card.minor, part), (r"\d+", r"\d+"))
        rights = re.findall(rf"(?m)^gpu{card.minor}/gi{gpu}(?:/ci{compute})?/access (\d+)", _read(_SLICES))
        return [_CARD + card.minor, *drawing, *(f"/dev/nvidia-caps/nvidia-cap{each}" for each in rights)]


def _minors() -> list[str]:
    return sorted(filter(str.isdecimal, (path.removeprefix(_CARD) for path in glob(f"{_CARD}*"))), key=int)


def _cards() -> list[_Card]:
    """In the order of the bus. One that the driver does not describe keeps the order of its device."""
    described = {}
    for folder in glob(f"{_DRIVER}/*"):
        facts = dict(re.findall(r"(?m)^([^:\n]+):\s*(\S+)", _read(f"{folder}/information")))
        minor = facts.get("Device Minor", "")
        described[minor] = _Card(minor, os.path.basename(folder), facts.get("GPU UUID", "").lower())
    cards = [described.get(minor, _Card(minor)) for minor in _minors()]
    return sorted(cards, key=lambda card: card.bus) if all(card.bus for card in cards) else cards


def _instances(report: str) -> dict[tuple[str, str], tuple[str, str]]:
    found: dict[tuple[str, str], tuple[str, str]] = {}
    for card in re.split(r"(?m)^GPU ", report):
        slices = re.findall(r"Index +: (\d+)\s+GPU Instance ID +: (\d+)\s+Compute Instance ID +: (\d+)", card)
        for minor in re.findall(r"Minor Number +: (\d+)", card):
            found |= {(minor, number): (gpu, compute) for number, gpu, compute in slices}
    return found


def _read(path: str) -> str:
    try:
        return Path(path).read_text()
    except OSError:
        return ""


def _output(*command: str) -> str:
    """A program that is stuck in the driver cannot be killed, so its end is not awaited."""
    try:
        program = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        try:
            return program.communicate(timeout=_ANSWER_WAIT_S)[0]
        finally:
            program.kill()
    except (OSError, subprocess.TimeoutExpired) as error:
        if os.path.exists(_CONTROL):
            log.warning("cannot run %s: %s", command[0], error)
        return ""
