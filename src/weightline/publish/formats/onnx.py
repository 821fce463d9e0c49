"""ONNX: one protobuf message, whose tensors may lie in other files."""

import re
from collections.abc import Iterator

from weightline.publish.formats.base import BrokenFile, Contents, Reader

BEGINNING = re.compile(rb"\x08[\x01-\x1f]([\x12\x1a\x22\x28\x32\x3a\x42\x72]|\Z)")
"""The IR version, and then another field of a model."""

_TENSOR = "tensor"
_MESSAGES = {
    "model": {7: "graph", 25: "function"},
    "function": {7: "node"},
    "graph": {1: "node", 5: _TENSOR, 15: "sparse"},
    "node": {5: "attribute"},
    "attribute": {5: _TENSOR, 6: "graph", 10: _TENSOR, 11: "graph", 22: "sparse", 23: "sparse"},
    "sparse": {1: _TENSOR, 2: _TENSOR},
}
"""The fields of onnx.proto that lead to tensors."""
_EXTERNAL_DATA, _DATA_LOCATION, _EXTERNAL = 13, 14, 1
_VARINT, _DELIMITED = 0, 2
_FIXED_BYTES = {1: 8, 5: 4}
_MAX_TEXT_BYTES = 65_536


def read(file: Reader) -> Contents:
    needs: dict[str, int] = {}
    seen: set[str] = set()

    def walk(message: str, end: int) -> None:
        seen.add(message)
        for field, wire, size in _fields(file, end):
            inner = _MESSAGES[message].get(field) if wire == _DELIMITED else None
            if inner == _TENSOR:
                if place := _external_place(file, file.tell() + size):
                    needs[place[0]] = max(needs.get(place[0], 0), place[1])
            elif inner:
                walk(inner, file.tell() + size)

    try:
        walk("model", file.size)
    except (RecursionError, ValueError):
        raise _damaged() from None
    if "graph" not in seen:
        raise BrokenFile("is cut short before its ONNX graph")
    return Contents(needs=needs)


def _external_place(file: Reader, end: int) -> tuple[str, int] | None:
    """The file that holds this tensor, and where in it the tensor ends."""
    facts: dict[str, str] = {}
    external = False
    for field, wire, value in _fields(file, end):
        if (field, wire) == (_DATA_LOCATION, _VARINT):
            external = value == _EXTERNAL
        elif (field, wire) == (_EXTERNAL_DATA, _DELIMITED) and value <= _MAX_TEXT_BYTES:
            pair = {
                key: file.take(size).decode()
                for key, kind, size in _fields(file, file.tell() + value)
                if kind == _DELIMITED
            }
            facts[pair.get(1, "")] = pair.get(2, "")
    if not external or not facts.get("location"):
        return None
    return facts["location"], int(facts.get("offset") or 0) + int(facts.get("length") or 0)


def _fields(file: Reader, end: int) -> Iterator[tuple[int, int, int]]:
    """Each field's number, wire type, and value or size. The file stands at its content meanwhile."""
    while file.tell() < end:
        field, wire = divmod(_varint(file), 8)
        if not field or wire not in (_VARINT, _DELIMITED, *_FIXED_BYTES):
            raise _damaged()
        value = _FIXED_BYTES.get(wire) or _varint(file)
        following = file.tell() + (0 if wire == _VARINT else value)
        file.check_reaches(following)
        if following > end:
            raise _damaged()
        yield field, wire, value
        file.seek(following)


def _varint(file: Reader) -> int:
    value = 0
    for shift in range(0, 70, 7):
        byte = file.take(1)[0]
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            return value
    raise _damaged()


def _damaged() -> BrokenFile:
    return BrokenFile("is a damaged ONNX model")
