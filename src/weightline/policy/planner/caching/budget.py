"""How many bytes may be fetched on a guess."""

import math

from weightline.policy.planner.caching.demand import HOUR_S
from weightline.policy.planner.index.entities import MachineEntry, VersionState
from weightline.policy.planner.index.fleet import Fleet

CREDIT_SHARE = 0.6
_OVERDRAFT_SHARE = 0.3
"""A burst may overdraw by a copy for this share of the machines."""
_BACKGROUND_SHARE = 0.25
"""Background warming may overdraw by this share of what a burst may."""
_LEAST_DRIVE_BYTES = 10**12
"""A smaller cap is taken to be part of a drive of this size, which is what wears out."""


class Budget:
    """Two accounts, in bytes. A guess draws on both, and is refunded when a start first uses its copy.

    The credit earns a share of each fetch that a start uses, which bounds the waste however wrong the guesses
    are. The wear account earns a daily allowance.
    """

    def __init__(self, writes_per_day: float, fleet: Fleet) -> None:
        self._writes_per_day = writes_per_day
        self._fleet = fleet
        self._credit = self._wear = 0.0
        self._at = -math.inf
        self._guesses: dict[tuple[MachineEntry, VersionState], tuple[int, float]] = {}

    def guessed(self, host: MachineEntry, version: VersionState, size: int, earns: float | None) -> None:
        """Books a fetch that no start waits for. If a start uses it, it is refunded and `earns` a share.

        With None it stays charged.
        """
        self._guesses[host, version] = (0, 0.0) if earns is None else (size, earns)
        self._pay(-size)

    def called_off(self, host: MachineEntry, version: VersionState, share_left: float) -> None:
        self._pay(share_left * self._guesses.pop((host, version), (0, 0.0))[0])

    def used(self, host: MachineEntry, version: VersionState, missing_bytes: int) -> None:
        """A start has come to the machine, which must begin to fetch `missing_bytes` for it."""
        refund, earns = self._guesses.pop((host, version), (0, 0.0))
        self._pay(0 if missing_bytes else refund)
        self._credit += CREDIT_SHARE * missing_bytes or earns * refund

    def forget(self) -> None:
        """Drops the guesses whose copies have gone."""
        self._guesses = {(h, v): n for (h, v), n in self._guesses.items() if v in h.held or v in h.fetches}

    def _pay(self, size: float) -> None:
        self._credit, self._wear = self._credit + size, self._wear + size

    def allows(self, size: int, now: float, in_burst: bool) -> bool:
        fleet = self._fleet
        daily = self._writes_per_day * max(fleet.disk_bytes, fleet.size * _LEAST_DRIVE_BYTES)
        days, self._at = min(1.0, max(0.0, now - self._at) / HOUR_S / 24), now
        self._wear = min(daily / 4, self._wear + daily * days)
        self._credit *= math.exp(-days) if self._credit > 0 else 1.0
        most = max(_OVERDRAFT_SHARE * fleet.size * size, fleet.disk_bytes / 100)
        share = 1.0 if in_burst else _BACKGROUND_SHARE
        return self._credit > -share * most and self._wear > -share * daily / 4
