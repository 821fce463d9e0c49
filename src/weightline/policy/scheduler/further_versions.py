"""Catches a mistyped name under `with`, which would pin a version that no server loads."""

from collections.abc import Collection

from weightline.policy.state import CatalogState
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import CACHE, PIN_RUNTIMES, StartSpec

_TAKE_ANY_NAME = (*PIN_RUNTIMES, "checksum")


def refuse_unused(state: CatalogState, spec: StartSpec, given_before: Collection[str] = ()) -> None:
    """Refuses a new name beside those that the runtime takes, since the server would load an old version.

    A runtime that takes none may be given any but `cache`: the version is pinned, as was asked.
    """
    unused, takes = _unused(state, spec, set(spec.with_versions).difference(given_before))
    if refused := unused if takes else unused & {CACHE}:
        advice = f"it takes {', '.join(sorted(takes))}" if takes else "it takes no further version"
        message = f"{_lacks(min(refused))}, so no server would load that version; {advice}"
        raise WeightlineError(Code.UNKNOWN_PARAM, message, "unused_version")


def notice_of_unused(state: CatalogState, spec: StartSpec) -> str | None:
    """For a name that was let through."""
    unused, _ = _unused(state, spec, set(spec.with_versions))
    if not unused:
        return None
    return (
        f"{_lacks(min(unused))}, so {spec.with_versions[min(unused)]} is pinned but not given to the server"
    )


def _unused(state: CatalogState, spec: StartSpec, names: set[str]) -> tuple[set[str], set[str]]:
    """The names that no definition of the runtime uses, if machines have it, and names that they do use."""
    takes, is_defined = set[str](), False
    for machine in state.machines.values():
        if not names:
            break
        runtime = spec.runtime or machine.spec.default_runtime
        if runtime in machine.spec.runtimes and not machine.dead:
            is_defined = True
            takes.update(machine.spec.runtime_versions.get(runtime or "", ()))
            names = set() if runtime in _TAKE_ANY_NAME else names - takes
            if runtime not in machine.spec.cacheless_runtimes:
                names.discard(CACHE)
    return names if is_defined else set(), takes


def _lacks(name: str) -> str:
    return "the runtime has no " + ("{cache_dir}" if name == CACHE else f"{{with.{name}}}")
