"""AOTInductor's packages. It writes each model's sources, then its library, then any weights and their list.

A package can also be put together by hand, so what it lacks is only a doubt.
"""

import posixpath
from collections.abc import Collection

from weightline.records.names import shown

_MODELS, _WEIGHTS = "data/aotinductor/", "data/weights/"
_BUILT = (".so", ".pyd", ".dll", ".dylib", ".a", ".o", ".obj", "_serialized_weights.bin")
"""A package of sources alone has no library. It ends with the constants, as an object file or as bytes."""


def doubt(members: Collection[str]) -> str | None:
    """What an interrupted save has left out. The names are without the archive's own folder."""
    files = [path for path in members if path.startswith(_MODELS)]
    for model in sorted({posixpath.dirname(path) for path in files if path.endswith(".cpp")}):
        if not any(path.startswith(f"{model}/") and path.endswith(_BUILT) for path in files):
            return f"has no compiled model in {shown(model)}, as after an interrupted save"
    weights = [path for path in members if path.startswith(_WEIGHTS)]
    is_listed = any(path.endswith("/weights_config.json") for path in files) or any(
        path.endswith(".json") for path in weights
    )
    if files and not is_listed and f"{_WEIGHTS}weight_0" in weights:
        return "has weights but no 'weights_config.json', as after an interrupted save"
    return None
