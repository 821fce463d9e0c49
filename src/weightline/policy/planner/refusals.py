"""Why a start fits nowhere, and what each machine has against it."""

from collections.abc import Callable, Iterable

from weightline.policy.planner.entities import Stock
from weightline.policy.planner.fleet import Fleet
from weightline.policy.state import CatalogState
from weightline.records.machines import Duty, Machine
from weightline.records.reasons import Code, Reason
from weightline.records.starts import StartSpec
from weightline.records.units import format_bytes


def _runtime(spec: StartSpec) -> str:
    return f"runtime {spec.runtime!r}" if spec.runtime else "default runtime"


def _labels(spec: StartSpec) -> str:
    return ", ".join(f"{key}={value}" for key, value in spec.labels.items())


def refusal(fleet: Fleet, stock: Stock, spec: StartSpec, gpus: int, cramped: bool) -> Reason:
    """Lasting causes come before passing ones. `cramped`: a machine had the GPUs but no disk room."""
    labelled, suited = fleet.labelled(spec), fleet.suited(spec)
    machine = f"machine labelled {_labels(spec)}" if spec.labels else "machine"
    size = format_bytes(stock.bytes)
    if not labelled:
        return Reason(Code.NO_CAPACITY, f"the cluster has no {machine}")
    if not labelled & fleet.with_runtime(spec):
        return Reason(
            Code.UNKNOWN_RUNTIME,
            f"no {machine} has a {_runtime(spec)}; name one that the agents' runtimes file defines",
        )
    if not suited:
        return Reason(
            Code.UNKNOWN_PARAM,
            f"the {_runtime(spec)} does not let a start set {' with '.join(map(repr, spec.params))}; "
            "only those under `params` in the runtimes file can be set",
        )
    if not suited & fleet.large_enough(stock.bytes):
        return Reason(Code.MODEL_TOO_LARGE, f"{stock.name} takes {size}, more than the disk of any {machine}")
    if cramped:
        return Reason(
            Code.NO_DISK_SPACE,
            f"no {machine} with free GPUs has {size} for {stock.name} beside its pinned and kept copies; "
            "stop some starts or keep fewer copies",
        )
    most = len(fleet.by_free_gpus) - 1
    if gpus > most:
        return Reason(Code.NO_CAPACITY, f"a replica needs {gpus} GPUs, and no machine has more than {most}")
    if suited != labelled:
        machine += f" with {'the' if spec.runtime else 'a'} {_runtime(spec)}"
    if not suited & fleet.usable:
        return Reason(Code.NO_CAPACITY, f"no {machine} is taking work; see `weightline machines`")
    return Reason(
        Code.NO_CAPACITY,
        f"no ready {machine} has {gpus} free GPU{'' if gpus == 1 else 's'}; stop some starts or add machines",
    )


def explain(
    state: CatalogState,
    usable: Callable[[str], bool],
    spec: StartSpec,
    machines: Iterable[Machine] | None = None,
) -> dict[str, str]:
    """For each machine, why it is ruled out or what it lacks. The default is the whole fleet."""
    machines = state.machines.values() if machines is None else machines
    version = state.versions.get(spec.version)
    if version is None:
        return {machine.name: f"{spec.version} is not a saved version" for machine in machines}
    gpus = version.gpus if spec.gpus is None else spec.gpus
    files = {file.digest: file.bytes for file in version.manifest.files}
    size = sum(files.values())

    def verdict(machine: Machine) -> str:
        own = machine.spec
        params = own.runtimes.get(spec.runtime or own.default_runtime or "")
        starts = state.starts_on.get(machine.name, {}).values()
        free = own.gpus - sum(len(start.gpus) for start in starts)
        if machine.dead:
            return "is dead"
        if machine.duty is not Duty.ACTIVE:
            return f"is {machine.duty}"
        if not spec.labels.items() <= own.labels.items():
            return f"is not labelled {_labels(spec)}"
        if params is None:
            return f"has no {_runtime(spec)}"
        if unknown := sorted(spec.params.keys() - params):
            return f"does not let a start set {', '.join(unknown)}"
        if size > own.disk_bytes:
            return f"has a disk of {format_bytes(own.disk_bytes)}, and the version takes {format_bytes(size)}"
        if not usable(machine.name):
            return "is silent, set aside or still reconciling"
        if free < gpus:
            return f"has {free} free GPUs, and a replica needs {gpus}"
        if machine.name in state.holders.get(spec.version, ()):
            return "has free GPUs and a copy"
        pinned = {start.spec.version for start in starts} & state.versions.keys()
        fixed = {f.digest: f.bytes for name in pinned for f in state.versions[name].manifest.files}
        if sum((fixed | files).values()) > own.disk_bytes:
            return "has no disk room beside its pinned copies"
        return "has free GPUs, but would have to fetch"

    return {machine.name: verdict(machine) for machine in machines}
