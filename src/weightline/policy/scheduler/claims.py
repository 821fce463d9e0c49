"""The room that deployments are freeing for themselves, which no other start may take."""

from dataclasses import dataclass


@dataclass
class Claim:
    """One deployment's claim on one machine, counted in replicas."""

    leaving: frozenset[str]
    """The stopping replicas whose end frees the room."""
    coming: int
    due: int = 0
    """The part that is free already. It may be taken even if the machine is held for others too."""


class Claims:
    """A claim closes its whole machine to others, since it may count on idle GPUs and on disk room."""

    def __init__(self) -> None:
        self._claims: dict[str, dict[str, Claim]] = {}

    def of(self, deployment: str | None) -> dict[str, Claim]:
        """By machine."""
        return self._claims.get(deployment or "", {})

    def set(self, deployment: str, claims: dict[str, Claim]) -> None:
        if claims:
            self._claims[deployment] = claims
        else:
            self._claims.pop(deployment, None)

    def clear(self) -> None:
        self._claims.clear()

    def due_to(self, deployment: str | None) -> list[str]:
        return [machine for machine, claim in self.of(deployment).items() if claim.due]

    def against(self, deployment: str | None) -> list[str]:
        """The machines that are closed to a replica of this deployment, or to a start of none."""
        due = self.due_to(deployment)
        others = (claims for owner, claims in self._claims.items() if owner != deployment)
        return [machine for claims in others for machine in claims if machine not in due]

    def give_back(self, deployment: str, machine: str) -> None:
        """Makes the room of one replica that has ended there due to its deployment."""
        self._claims.setdefault(deployment, {}).setdefault(machine, Claim(frozenset(), 0)).due += 1

    def take(self, deployment: str | None, machine: str) -> None:
        if (claim := self.of(deployment).get(machine)) and claim.due:
            claim.due -= 1
