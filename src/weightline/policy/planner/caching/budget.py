"""How many bytes may be fetched on a guess."""

import math
from typing import NamedTuple

from weightline.policy.planner.caching.demand import HOUR_S
from weightline.policy.planner.index.entities import MachineEntry, VersionState
from weightline.policy.planner.index.fleet import Fleet

_CREDIT_SHARE = 0.6
_BURST_CREDIT_SHARE = 0.7
_OVERDRAFT_SHARE = 0.3
"""A burst may overdraw by a copy for this share of the machines."""
_BACKGROUND_SHARE = 0.25
"""Background warming may overdraw by this share of what a burst may."""
_LEAST_DRIVE_BYTES = 10**12
"""A smaller cap is taken to be part of a drive of this size, which is what wears out."""


class _Guess(NamedTuple):
    refund: int = 0
    in_burst: bool = False


class Budget:
    """Accounts in bytes. A guess draws on credit and on wear, and is refunded when a start first uses it.

    Credit earns a share of each fetch that a start uses, which bounds the waste however wrong the guesses
    are. What bursts' guesses earn is for bursts alone. The wear account earns a daily allowance.
    """

    def __init__(self, writes_per_day: float, fleet: Fleet) -> None:
        self._writes_per_day = writes_per_day
        self._fleet = fleet
        self._credit = {False: 0.0, True: 0.0}
        """By whether it is the bursts'."""
        self._wear = 0.0
        self._at = -math.inf
        self._guesses: dict[tuple[MachineEntry, VersionState], _Guess] = {}

    def guessed(
        self, host: MachineEntry, version: VersionState, size: int, in_burst: bool, is_wasteful: bool
    ) -> None:
        """Books a fetch that no start waits for. A wasteful one in the background stays charged."""
        self._guesses[host, version] = _Guess(size if in_burst or not is_wasteful else 0, in_burst)
        self._pay(-size, in_burst)

    def called_off(self, host: MachineEntry, version: VersionState, share_left: float) -> None:
        refund, in_burst = self._guesses.pop((host, version), _Guess())
        self._pay(share_left * refund, in_burst)

    def used(self, host: MachineEntry, version: VersionState, missing_bytes: int) -> None:
        """A start has come to the machine, which must begin to fetch `missing_bytes` for it."""
        guess = self._guesses.pop((host, version), None)
        if missing_bytes:
            self._credit[False] += _CREDIT_SHARE * missing_bytes
        elif guess:
            refund, in_burst = guess
            self._pay(refund, in_burst)
            self._credit[in_burst] += refund * (_BURST_CREDIT_SHARE if in_burst else _CREDIT_SHARE)

    def forget(self) -> None:
        """Drops the guesses whose copies have gone."""
        self._guesses = {(h, v): n for (h, v), n in self._guesses.items() if v in h.held or v in h.fetches}

    def _pay(self, size: float, in_burst: bool) -> None:
        self._credit[in_burst] += size
        self._wear += size

    def allows(self, size: int, now: float, in_burst: bool, share: float = 1.0) -> bool:
        fleet = self._fleet
        daily = self._writes_per_day * max(fleet.disk_bytes, fleet.size * _LEAST_DRIVE_BYTES)
        days, self._at = min(1.0, max(0.0, now - self._at) / HOUR_S / 24), now
        self._wear = min(daily / 4, self._wear + daily * days)
        self._credit = {kind: min(each, each * math.exp(-days)) for kind, each in self._credit.items()}
        credit = self._credit[False] + (self._credit[True] if in_burst else min(0.0, self._credit[True]))
        most = max(_OVERDRAFT_SHARE * fleet.size * size, fleet.disk_bytes / 100)
        share *= 1.0 if in_burst else _BACKGROUND_SHARE
        return credit > -share * most and self._wear > -share * daily / 4
