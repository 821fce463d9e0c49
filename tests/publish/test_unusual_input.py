"""Patterns and formats in their less usual spellings."""

import io
import pickle
import struct
import zipfile

import pytest

from tests.publish.test_folders import paths, safetensors
from tests.support.origin import noise, write_folder
from weightline.publish.selection import Selection
from weightline.records.reasons import WeightlineError

PATHS = ["s/k", "a/s/k", "a/b/s/k", "a/xs/k", "a/k", "w"]


@pytest.mark.parametrize(
    ("pattern", "matched"),
    [
        ("**/s/**", "s/k a/s/k a/b/s/k"),
        ("./**/s/k", "s/k a/s/k a/b/s/k"),
        ("a/**/s/*", "a/s/k a/b/s/k"),
        ("**/a/**/k", "a/s/k a/b/s/k a/xs/k a/k"),
        ("/m/**/s/k", "s/k a/s/k a/b/s/k"),
    ],
)
def test_two_stars_stand_for_any_folders_or_none(pattern, matched):
    assert list(filter(Selection("/m", (), pattern).excludes, PATHS)) == matched.split()
    assert list(filter(Selection("/m", pattern).wants, PATHS)) == matched.split()


def tensors() -> bytes:
    with zipfile.ZipFile(out := io.BytesIO(), "w") as archive:
        archive.writestr("archive/data/0", noise(1000))
    return out.getvalue() * 3


def old_torch(protocol: int) -> bytes:
    parts = 0x1950A86A20F9469CFC6C, 1001, {}, dict.fromkeys(range(500)), []
    return b"".join(pickle.dumps(part, protocol) for part in parts)


def hdf5(user_block: int) -> bytes:
    superblock = b"\x89HDF\r\n\x1a\n\x02\x08\x08\x00" + struct.pack("<3Q", user_block, 0, 9000)
    return (bytes(user_block) + superblock).ljust(9000, b"x")


SOUND = {
    "__0_0.distcp": tensors(),
    **{f"protocol-{protocol}.pt": old_torch(protocol) for protocol in (3, 4, 5)},
    **{f"block-{size}.h5": hdf5(size) for size in (512, 4096)},
    "sha256-" + "a" * 64: b"GGUF\x03\0\0\0" + struct.pack("<3Q", 0, 1, 200) + b"k" * 200 + bytes(5 + 27),
}


@pytest.mark.parametrize("name", SOUND)
async def test_a_file_passes_only_while_it_is_whole(origin, tmp_path, name):
    files = {".metadata": b"x"} if name.endswith(".distcp") else {}
    assert await paths(origin, write_folder(tmp_path / "m", files | {name: SOUND[name]})) == [*files, name]
    with pytest.raises(WeightlineError, match="cut short"):
        await paths(origin, write_folder(tmp_path / "m", {name: SOUND[name][:-100]}))


@pytest.mark.parametrize("at", [5, 8])
async def test_a_flipped_bit_in_the_first_bytes_of_safetensors_is_seen(origin, tmp_path, at):
    content = bytearray(safetensors("a"))
    content[at] ^= 1
    with pytest.raises(WeightlineError, match="damaged safetensors header"):
        await paths(origin, write_folder(tmp_path / "m", {"m.safetensors": content}))
