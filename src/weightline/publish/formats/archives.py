"""Containers: zip (PyTorch, Keras and NumPy), PyTorch's format before 1.6, and HDF5."""

import io
import pickle
import struct
import zipfile
import zlib
from contextlib import suppress
from typing import Any

from weightline.common.chunks import Buffer
from weightline.publish.formats import arrays, compiled
from weightline.publish.formats.base import BrokenFile, Reader, Tensor
from weightline.publish.formats.pickles import Placeholder, Skimmer
from weightline.records.names import shown

ZIP_MAGIC = b"PK\x03\x04"
TORCH_MAGICS = tuple(pickle.dumps(0x1950A86A20F9469CFC6C, protocol) for protocol in range(2, 6))
LEGACY_PICKLES = 5
HDF5_MAGIC = b"\x89HDF\r\n\x1a\n"

_ZIP_END_MAGIC, _ZIP_END_BYTES = b"PK\x05\x06", 22
_LOCAL_HEADER = struct.Struct("<26x2H")
"""The lengths of the name and of the extra field, which stand between it and the member's bytes."""
_TORCH_VERSIONS = {"version", ".data/version"}
_TORCH_TRIMMINGS = {*_TORCH_VERSIONS, "byteorder", ".data/serialization_id"}
"""What PyTorch adds when it closes an archive."""
_EXPORT_TRIMMINGS = {*_TORCH_TRIMMINGS, "archive_format", "archive_version"}
_EXPORT_TENSORS = ("data/weights/", "data/constants/")
_PACKAGE_MODULES = ".data/extern_modules"
MAX_PICKLE_BYTES = 64 * 1024 * 1024
_PACKED_BLOCK_BYTES = 32 * 1024
"""It unpacks to about a thousand times as much at most."""
_KERAS_WEIGHTS = "model.weights.h5"
_HDF5_OPEN_FLAGS = (1, 5)
"""Open for writing, without and with readers. Early releases left 3 in sound files."""
_LEAST_USER_BLOCK_BYTES = 512
_ELEMENT_BYTES = {
    "Half": 2, "BFloat16": 2, "Short": 2, "Float": 4, "Int": 4, "QInt32": 4,
    "Double": 8, "Long": 8, "ComplexFloat": 8, "ComplexDouble": 16,
}  # fmt: skip
"""By the name of a PyTorch storage. Any other has at least one byte for each element."""


def check_zip(file: Reader, name: str = "") -> str | None:
    """PyTorch, Keras and NumPy write the directory even after an exception, so members are checked too.

    Returns what it lacks, if that could be meant.
    """
    try:
        with zipfile.ZipFile(file) as archive:
            members = {member.filename: member for member in archive.infolist()}
            first = min((member.header_offset for member in archive.infolist()), default=0)
    except (zipfile.BadZipFile, ValueError):
        raise BrokenFile("is cut short: it is a zip archive, and lacks the directory at its end") from None
    except NotImplementedError:
        return None
    # zipfile shifts every offset by as much as the directory is out of place.
    if first != 0:
        raise BrokenFile("is a zip archive with bytes missing from, or added to, its middle")
    if members and name.endswith((".npz", ".keras")):
        last = max(members.values(), key=lambda member: member.header_offset)
        if _lacks_its_last_write(file, last, archive.start_dir) or _is_part_of_an_array(file, last):
            lost = shown(last.filename)
            raise BrokenFile(f"is cut short: its save was interrupted, and it lacks the end of {lost}")
    (_check_keras if name.endswith(".keras") else _check_torch)(file, members)
    return compiled.doubt({path.partition("/")[2] for path in members})


def _check_torch(file: Reader, members: dict[str, zipfile.ZipInfo]) -> None:
    """`torch.save` writes `data.pkl` first, and then each storage that it names, all in one folder."""
    folder, _, name = next(iter(members), "").partition("/")
    present = {path.removeprefix(f"{folder}/") for path in members}
    if name and present & _TORCH_VERSIONS:
        _check_goes_past_tensors(present)
    storages: dict[object, int] = {}
    content = stored(file, members[f"{folder}/{name}"]) if name == "data.pkl" else None
    if content and content.size <= MAX_PICKLE_BYTES:
        with suppress(BrokenFile):
            _StorageSkimmer(content, storages).skim()
    for key in storages:
        if f"data/{key}" not in present:
            raise _interrupted(f"data/{key}")


def _check_goes_past_tensors(present: set[str]) -> None:
    """`torch.export` and `torch.package` write the tensors first, and then the program that uses them."""
    if present <= _TORCH_TRIMMINGS:
        raise _interrupted("data.pkl" if "version" in present else _PACKAGE_MODULES)
    if "archive_format" in present and all(
        path.startswith(_EXPORT_TENSORS) for path in present - _EXPORT_TRIMMINGS
    ):
        raise _interrupted("models/model.json")
    is_package = any(path.startswith(".data/") and path.endswith(".storage") for path in present)
    if is_package and present.isdisjoint((_PACKAGE_MODULES, "extern_modules")):
        raise _interrupted(_PACKAGE_MODULES)


def _lacks_its_last_write(file: Reader, last: zipfile.ZipInfo, directory_at: int) -> bool:
    """Python's zipfile counts bytes before it writes them, so the directory may claim some that are lost."""
    if _start_of(file, last) + last.compress_size > directory_at:
        return True
    return last.compress_type == zipfile.ZIP_DEFLATED and not _inflates_whole(file, last)


def _inflates_whole(file: Reader, member: zipfile.ZipInfo) -> bool:
    """Nothing short of unpacking it shows that a piece of the stream was dropped."""
    inflater, lacking = zlib.decompressobj(-zlib.MAX_WBITS), member.file_size

    def consume(block: Buffer) -> bool:
        nonlocal lacking
        for at in range(0, len(block), _PACKED_BLOCK_BYTES):
            lacking -= len(inflater.decompress(block[at : at + _PACKED_BLOCK_BYTES]))
            if lacking < 0 or inflater.eof:
                return False
        return True

    start = _start_of(file, member)
    try:
        if member.compress_size:
            file.scan(start, start + member.compress_size, consume)
    except zlib.error:
        return False
    return lacking == 0


def _is_part_of_an_array(file: Reader, last: zipfile.ZipInfo) -> bool:
    """The array that was being written is the last, and the directory gives the size that it had reached."""
    if not last.filename.endswith(".npy"):
        return False
    return last.file_size < arrays.least_bytes(_beginning(file, last, arrays.HEAD_BYTES))


def _check_keras(file: Reader, members: dict[str, zipfile.ZipInfo]) -> None:
    if "config.json" in members and not any(name.endswith((".h5", ".npz")) for name in members):
        raise _interrupted(_KERAS_WEIGHTS)
    if _KERAS_WEIGHTS in members and (weights := stored(file, members[_KERAS_WEIGHTS])):
        check_hdf5(weights)


def _interrupted(member: str) -> BrokenFile:
    return BrokenFile(f"is cut short: its save was interrupted, and it lacks {shown(member)}")


def stored(file: Reader, member: zipfile.ZipInfo) -> Reader | None:
    """A member's bytes, unless they are compressed. zipfile would insist on a CRC, which PyTorch may omit."""
    return _raw(file, member) if member.compress_type == zipfile.ZIP_STORED else None


def _beginning(file: Reader, member: zipfile.ZipInfo, size: int) -> bytes:
    """Up to that many of a member's first bytes, or none if they cannot be unpacked."""
    if member.compress_type == zipfile.ZIP_DEFLATED:
        with suppress(zlib.error):
            return zlib.decompressobj(-zlib.MAX_WBITS).decompress(_raw(file, member).read(size), size)
    return content.read(size) if (content := stored(file, member)) else b""


def _start_of(file: Reader, member: zipfile.ZipInfo) -> int:
    file.seek(member.header_offset)
    before: int = sum(_LOCAL_HEADER.unpack(file.take(_LOCAL_HEADER.size)))
    return file.tell() + before


def _raw(file: Reader, member: zipfile.ZipInfo) -> Reader:
    offset = _start_of(file, member)

    def fetch(start: int, end: int) -> bytes:
        file.seek(offset + start)
        return file.take(end - start)

    return Reader(member.compress_size, b"", fetch)


def check_zips(file: Reader) -> None:
    """Checks a part of a distributed checkpoint, which is one zip archive for each tensor, end to end."""
    file.seek(-_ZIP_END_BYTES, io.SEEK_END)
    if not file.take(_ZIP_END_BYTES).startswith(_ZIP_END_MAGIC):
        raise BrokenFile("is cut short: its last zip archive lacks the directory at its end")


def check_legacy_torch(file: Reader) -> None:
    file.check_reaches(max((storage.end for storage in legacy_storages(file)), default=0))


def legacy_storages(file: Reader) -> list[Tensor]:
    """By key. PyTorch's old format has its pickles, then each storage as an 8-byte count and its elements."""
    sizes: dict[object, int] = {}
    if not all(_StorageSkimmer(file, sizes).skim() for _ in range(LEGACY_PICKLES)):
        return []
    end = file.tell()
    return [Tensor(str(key), end + 8, end := end + 8 + sizes[key]) for key in sorted(sizes, key=str)]


def find_hdf5(file: Reader) -> int | None:
    """Where the superblock is, if it follows a block of the user's own."""
    at = _LEAST_USER_BLOCK_BYTES
    while at < file.size:
        file.seek(at)
        if file.read(len(HDF5_MAGIC)) == HDF5_MAGIC:
            return at
        at *= 2
    return None


def check_hdf5(file: Reader, start: int = 0) -> None:
    """Checks an HDF5 file's length against the third address in its superblock, which is that of its end.

    A writer that is killed leaves an earlier end there, and its mark that the file is open.
    """
    file.seek(start)
    head = file.take(24)
    if (version := head[8]) <= 3:
        address_bytes = head[13 if version < 2 else 9]
        file.seek(start + (24, 28, 12, 12)[version] + 2 * address_bytes)
        file.check_reaches(end := int.from_bytes(file.take(address_bytes), "little"))
        if head[20 if version < 2 else 11] in _HDF5_OPEN_FLAGS and file.size > start + end:
            raise BrokenFile("is cut short: its save was interrupted, and it is still marked as open")


class _StorageSkimmer(Skimmer):
    """Notes the size of each storage that a pickle refers to."""

    def __init__(self, file: Reader, storages: dict[object, int]) -> None:
        super().__init__(file)
        self._storages = storages

    def persistent_load(self, reference: Any) -> object:
        if reference[0] != "storage":
            return reference[1]
        _, kind, key, _, elements = reference[:5]
        self._storages[key] = elements * _ELEMENT_BYTES.get(kind.__name__.removesuffix("Storage"), 1)
        return Placeholder()
