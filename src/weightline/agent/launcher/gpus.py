"""Which of a machine's GPUs its servers may use."""

import logging
import os
import re
import subprocess
from collections.abc import Collection

from weightline.common.config import AgentConfig
from weightline.records.limits import MAX_GPUS
from weightline.records.reasons import Code, WeightlineError

log = logging.getLogger(__name__)

_LISTING_WAIT_S = 10.0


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
        self._uuids: dict[str, str] = {}

    def learn_names(self, busy: Collection[str]) -> None:
        """Finds out which UUID each number means, if earlier servers use the other kind. It blocks."""
        if len({name.isdecimal() for name in (*self.devices, *busy) if name}) < 2:
            return
        try:
            listing = subprocess.run(
                ["nvidia-smi", "-L"], capture_output=True, text=True, timeout=_LISTING_WAIT_S
            )
        except (OSError, subprocess.TimeoutExpired) as error:
            log.warning("cannot tell which GPUs the earlier servers use, so all count as busy: %s", error)
            return
        found = re.findall(r"(?m)^GPU (\d+): (.*) \(UUID: (GPU-[\w-]+)\)", listing.stdout)
        # By default CUDA puts the fastest first, and then its numbers are not nvidia-smi's.
        if len({model for _, model, _ in found}) == 1 or os.environ.get("CUDA_DEVICE_ORDER") == "PCI_BUS_ID":
            self._uuids = {number: uuid for number, _, uuid in found}

    def assign(self, booked: tuple[int, ...], busy: Collection[str]) -> tuple[str, ...]:
        """A start's CUDA_VISIBLE_DEVICES.

        If the list has changed under running servers, a GPU that it booked may be busy. It gets another.
        """
        free = {
            index: name
            for index, name in enumerate(self.devices)
            if not any(self._may_be_one(name, other) for other in busy if other)
        }
        if len(free) < len(booked):
            raise WeightlineError(Code.NO_CAPACITY, f"only {len(free)} of this machine's GPUs are free")
        own = [free.pop(index, None) for index in booked]
        return tuple(name or free.popitem()[1] for name in own)

    def _may_be_one(self, name: str, other: str) -> bool:
        """Only names of one kind can be told apart. CUDA takes any unique beginning of a UUID."""
        if name.isdecimal() and other.isdecimal():
            return int(name) == int(other)
        name, other = sorted((self._uuids.get(each, each).lower() for each in (name, other)), key=len)
        return other.startswith(name) or name.partition("-")[0] != other.partition("-")[0]


def parse_gpus(text: str) -> dict[str, object]:
    """The settings for `--gpus`, which is a count or a list of numbers."""
    words = [word.strip() for word in text.split(",") if word.strip()]
    if not words or not all(map(str.isdecimal, words)) or len(set(map(int, words))) < len(words):
        message = f"--gpus is {text!r}; give a count, like 8, or list each GPU once, like 0,1,2,3,6,7"
        raise WeightlineError(Code.BAD_CONFIG, message)
    if "," not in text:
        return {"gpus": int(text), "gpu_indexes": []}
    return {"gpus": len(words), "gpu_indexes": list(map(int, words))}
