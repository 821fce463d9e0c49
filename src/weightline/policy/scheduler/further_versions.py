"""Catches a mistyped name under `with`, which would pin a version that no server loads."""

from collections.abc import Collection

from weightline.policy.state import CatalogState
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import PIN_RUNTIME, StartSpec

_TAKE_ANY_NAME = (PIN_RUNTIME, "checksum")
_CACHE = "cache"
"""It fills `{cache_dir}`."""


def refuse_unused(state: CatalogState, spec: StartSpec, given_before: Collection[str] = ()) -> None:
    """Refuses a new name if machines have the runtime, and none of their definitions uses the name."""
    unused, takes = set(spec.with_versions).difference(given_before), None
    for machine in state.machines.values():
        if not unused:
            return
        runtime = spec.runtime or machine.spec.default_runtime
        if runtime in machine.spec.runtimes and not machine.dead:
            takes = machine.spec.runtime_versions.get(runtime or "", ())
            unused = set() if runtime in _TAKE_ANY_NAME else unused.difference(takes)
            if runtime not in machine.spec.cacheless_runtimes:
                unused.discard(_CACHE)
    if unused and takes is not None:
        advice = f"it takes {', '.join(takes)}" if takes else "it takes no further version"
        placeholder = "cache_dir" if min(unused) == _CACHE else f"with.{min(unused)}"
        message = f"the runtime has no {{{placeholder}}}, so no server would load that version; {advice}"
        raise WeightlineError(Code.UNKNOWN_PARAM, message, "unused_version")
