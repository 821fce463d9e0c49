"""What `start` asks for, and `estimate` asks about."""

from dataclasses import dataclass
from typing import Annotated

from cyclopts import Parameter

from weightline.cli import convert_exactly
from weightline.cli.options import Flag, LabelOption, ParamOption, WithOption, parse_pairs, split_commas
from weightline.client.calls.starts import StartOptions
from weightline.records.views import Same

_WHOLE = Parameter(converter=convert_exactly)


@Parameter(name="*", converter=None)
@dataclass(frozen=True)
class Wanted:
    """The options of a start.

    Args:
        replicas: How many.
        gpus: GPUs on each machine of a replica. Default: the version's.
        runtime: A runtime from the agents' configuration. Default: each machine's.
        machine: Only this machine.
        machines: How many machines each replica spans. Default: the version's.
        same: What all machines of one replica must share.
        priority: A higher number goes first, and may stop preemptible starts of a lower one.
        preemptible: Give way to any start of a higher priority.
        keep_if_damaged: Let the server run on if its copy is found damaged. Its answers may be wrong.
        anywhere: In whichever sites they will be ready soonest.
        region: With --anywhere: only this region or site. Repeats.
        digest: Refuse unless the version has this digest, which `weightline versions NAME:TAG` shows.
    """

    replicas: Annotated[int, Parameter(name=["--replicas", "-n"]), _WHOLE] = 1
    gpus: Annotated[int | None, _WHOLE] = None
    runtime: str | None = None
    param: ParamOption = None
    label: LabelOption = None
    with_: WithOption = None
    machine: str | None = None
    machines: Annotated[int | None, _WHOLE] = None
    same: Same | None = None
    priority: Annotated[int, _WHOLE] = 0
    preemptible: Flag = False
    keep_if_damaged: Flag = False
    anywhere: Flag = False
    region: list[str] | None = None
    digest: str | None = None

    @property
    def options(self) -> StartOptions:
        return StartOptions(
            gpus=self.gpus,
            runtime=self.runtime,
            params=parse_pairs("--param", self.param),
            labels=parse_pairs("--label", split_commas(self.label)),
            with_versions=parse_pairs("--with", split_commas(self.with_)),
            machine=self.machine,
            machines=self.machines,
            same=self.same,
            priority=self.priority,
            preemptible=self.preemptible,
            keep_if_damaged=self.keep_if_damaged,
            anywhere=self.anywhere,
            regions=[name.strip() for word in self.region or () for name in word.split(",")],
            digest=self.digest,
        )


ONE_REPLICA = Wanted()
