"""Which of a machine's GPUs its servers may use."""

import logging
import os
from collections.abc import Collection
from contextlib import ExitStack

from weightline.agent.launcher.cards import Cards
from weightline.common.config import AgentConfig
from weightline.records.limits import MAX_GPUS
from weightline.records.reasons import Code, WeightlineError

log = logging.getLogger(__name__)

_ORDER, _BY_BUS = "CUDA_DEVICE_ORDER", "PCI_BUS_ID"


class Gpus:
    """The GPUs on offer: those that the configuration lists, or else those in CUDA_VISIBLE_DEVICES."""

    def __init__(self, config: AgentConfig) -> None:
        visible = os.environ.get("CUDA_VISIBLE_DEVICES")
        if config.gpu_indexes or visible is None:
            names = [str(index) for index in config.gpu_indexes or range(config.gpus)]
        else:
            # To CUDA, a negative number ends the list.
            names = [name.strip() for name in f",{visible}".partition(",-")[0].split(",") if name.strip()]
        names = list(dict.fromkeys(names))[: config.gpus]
        if len(names) < config.gpus:
            source = "`gpu_indexes`" if config.gpu_indexes else "CUDA_VISIBLE_DEVICES"
            log.warning("offering %d GPUs, not %d, since %s lists no more", len(names), config.gpus, source)
        numbered = all(name.isdecimal() and int(name) < MAX_GPUS for name in names)
        self.devices = tuple(sorted(names, key=int) if numbered else names)
        """As CUDA names them, by number or UUID. A start's `gpus` are indexes into this."""
        numbers = tuple(map(int, self.devices)) if numbered else ()
        self.numbers = () if numbers == tuple(range(len(names))) else numbers
        """For `MachineSpec.gpu_indexes`."""
        self._held: dict[str, tuple[str, ...]] = {}
        """The GPUs of every start that runs and has any."""
        self._was_by_bus = False
        """An earlier agent found unlike cards, which nvidia-smi may not confirm now."""
        self.cards = Cards()
        if self.devices:
            self.cards.look()

    @property
    def by_bus(self) -> bool:
        """Every number is nvidia-smi's, but CUDA puts the fastest first unless it is told not to."""
        are_alike = len({device.model for device in self.cards.listing}) < 2
        return os.environ.get(_ORDER) != _BY_BUS and (self._was_by_bus or not are_alike)

    @property
    def busy(self) -> set[str]:
        return {device for devices in self._held.values() for device in devices}

    def hold(self, start_id: str, devices: tuple[str, ...], held: ExitStack) -> None:
        if devices:
            self._held[start_id] = devices
            held.callback(self._held.pop, start_id)

    def as_busy(self, devices: tuple[str, ...], by_bus: bool) -> tuple[str, ...]:
        """An earlier server's GPUs. A `#` marks a place in CUDA's own order."""
        self._was_by_bus |= by_bus
        by_bus |= os.environ.get(_ORDER) == _BY_BUS
        return tuple(f"#{name}" if name.isdecimal() and not by_bus else name for name in devices)

    def assign(self, booked: tuple[int, ...], busy: Collection[str]) -> tuple[str, ...]:
        """A start's GPUs, as the machine calls them.

        If the list has changed under running servers, a GPU that it booked may be busy. It gets another.
        """
        taken = {each for name in busy if name for each in self._may_mean(name)}
        free = {
            index: name
            for index, name in enumerate(self.devices)
            if not any(self._may_be_one(name, other) for other in taken)
        }
        if len(free) < len(booked):
            message = f"only {len(free)} of this machine's GPUs are free"
            if len(taken) > len(busy):
                message += " for certain, since an earlier server numbers its unlike cards in another order"
            raise WeightlineError(Code.NO_CAPACITY, message)
        own = [free.pop(index, None) for index in booked]
        return tuple(name or free.popitem()[1] for name in own)

    def _may_mean(self, name: str) -> list[str]:
        """CUDA's own order keeps like cards in that of the bus, but any of the others may come between."""
        models = {device.gpu: device.model for device in self.cards.listing}
        if not (name.startswith("#") and models):
            return [name.removeprefix("#")]
        kinds = [[gpu for gpu in models if models[gpu] == model] for model in {*models.values()}]
        return [
            gpu
            for kind in kinds
            for before, gpu in enumerate(kind)
            if 0 <= int(name[1:]) - before <= len(models) - len(kind)
        ]

    def _may_be_one(self, name: str, other: str) -> bool:
        """CUDA takes any unique beginning of a UUID. A slice is one with its own GPU."""
        if name.isdecimal() and other.isdecimal():
            return int(name) == int(other)
        if _kind(name) == _kind(other):
            name, other = sorted((name.lower(), other.lower()), key=len)
            return other.startswith(name)
        gpu, other_gpu = self._gpu_of(name), self._gpu_of(other)
        return gpu is None or other_gpu is None or gpu == other_gpu

    def _gpu_of(self, name: str) -> str | None:
        """nvidia-smi's number of the GPU that a name means or is a slice of, if that is certain."""
        if not name.isdecimal():
            found = {device.gpu for device in self.cards.listing if device.uuid.startswith(name.lower())}
            return found.pop() if len(found) == 1 else None
        return str(int(name)) if self.cards.listing else None


def order_variable(by_bus: bool) -> dict[str, str]:
    """What decides, in a server's environment, which GPU a number means."""
    order = _BY_BUS if by_bus else os.environ.get(_ORDER)
    return {_ORDER: order} if order else {}


def _kind(name: str) -> str:
    return "number" if name.isdecimal() else name.partition("-")[0].lower()


def parse_gpus(text: str) -> dict[str, object]:
    """The settings for `--gpus`, which is a count or a list of numbers."""
    words = [word.strip() for word in text.split(",") if word.strip()]
    if not words or not all(map(str.isdecimal, words)) or len(set(map(int, words))) < len(words):
        message = f"--gpus is {text!r}; give a count, like 8, or list each GPU once, like 0,1,2,3,6,7"
        raise WeightlineError(Code.BAD_CONFIG, message)
    if "," not in text:
        return {"gpus": int(text), "gpu_indexes": []}
    return {"gpus": len(words), "gpu_indexes": list(map(int, words))}
