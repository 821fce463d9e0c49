"""Turns the values of a TOML file, as people write them, into what a configuration's types expect."""

from pathlib import Path
from typing import Any

from msgspec import inspect

from weightline.records.reasons import WeightlineError
from weightline.records.units import parse_seconds, parse_setting


def normalise(value: Any, expected: inspect.Type, key: str, folder: Path) -> Any:
    """Reads units and paths, and explains the mistakes that a type check alone would put badly."""
    match expected, value:
        case _, None:
            return None
        case inspect.UnionType(types=(only, inspect.NoneType())), _:
            return normalise(value, only, key, folder)
        case inspect.Metadata(extra={"kind": "size" | "duration" as kind}), str() | int() | float():
            try:
                return parse_setting(key, value) if kind == "size" else parse_seconds(value)
            except WeightlineError as error:
                raise ValueError(f"`{key}`: {error}") from None
        case inspect.Metadata(extra={"kind": "path"}), str() if value:
            if "\0" in value:
                raise ValueError(f"`{key}` has a null character, which no path can")
            try:
                return str(folder / Path(value).expanduser())
            except RuntimeError:
                fix = 'for a path in the home folder, begin with "~/"'
                raise ValueError(f"`{key}` is {value!r}, but there is no such user here; {fix}") from None
        case inspect.Metadata(extra={"kind": "address"}), _:
            host, _, port = str(value).rpartition(":")
            if not host or "/" in host or not port.isdecimal() or int(port) > 65535:
                raise ValueError(f'`{key}` is {value!r}; write it as "host:port", like "10.0.0.5:7402"')
        case inspect.VarTupleType() | inspect.ListType(), list() | tuple():
            return [normalise(v, expected.item_type, f"{key}[{i}]", folder) for i, v in enumerate(value)]
        case inspect.DictType(), dict():
            return {k: normalise(v, expected.value_type, f"{key}.{k}", folder) for k, v in value.items()}
        case inspect.StructType(), dict():
            return _normalise_table(value, expected, f"{key}." if key else "", folder)
    return value


def _normalise_table(
    table: dict[str, Any], expected: inspect.StructType, prefix: str, folder: Path
) -> dict[str, Any]:
    fields = {known.encode_name: known for known in expected.fields}
    for name in sorted(table.keys() - fields.keys()):
        from difflib import get_close_matches

        near = get_close_matches(name, fields, n=1, cutoff=0.55)
        # A unit that was left out is the commonest slip.
        near = [key for key in fields if key in (f"{name}_bytes", f"{name}_s", f"{name}_bytes_per_s")][
            :1
        ] or near
        fix = f"did you mean `{near[0]}`?" if near else f"the keys are {', '.join(fields)}"
        raise ValueError(f"`{prefix}{name}` is not a known key; {fix}")
    if missing := [f"`{prefix}{name}`" for name in fields if fields[name].required and name not in table]:
        raise ValueError(f"add {', '.join(missing)}, which must be set")
    return {name: normalise(v, fields[name].type, prefix + name, folder) for name, v in table.items()}
