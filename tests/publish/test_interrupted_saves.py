"""Files that a framework closed properly, or left plausible, although its save did not finish."""

import io
import json
import struct
import zipfile

import pytest

from tests.publish.test_formats import check, hdf5
from weightline.publish.formats import archives
from weightline.records.reasons import WeightlineError


def zipped(members: dict[str, bytes]) -> bytes:
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        for name, content in members.items():
            archive.writestr(name, content)
    return buffer.getvalue()


def naming(*keys: bytes) -> bytes:
    """A pickle of tensors, as `torch.save` writes it."""
    storages = (b"(U\x07storagectorch\nHalfStorage\nU\x01" + key + b"U\x03cpuK\x04NtQ" for key in keys)
    return b"\x80\x02](" + b"".join(storages) + b"e."


def superblock(version: int, flags: int, end: int) -> bytes:
    if version:
        fields = bytes([version, 8, 8, flags]) + struct.pack("<3Q", 0, 0, end)
    else:
        fields = struct.pack("<5x2Bx2HI3Q", 8, 8, 4, 16, flags, 0, 0, end)
    return (archives.HDF5_MAGIC + fields).ljust(9000, b"x")


TENSORS = {"m/data.pkl": naming(b"0", b"1"), "m/data/0": bytes(8)}
CLOSING = {"m/version": b"3\n", "m/.data/serialization_id": b"1"}
KERAS = {"metadata.json": b"{}", "config.json": b"{}"}


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("pytorch_model.bin", zipped(TENSORS | CLOSING)),
        ("before-its-pickle.pt", zipped(CLOSING)),
        ("m.weights.h5", superblock(0, 1, 2048)),
        ("latest.h5", superblock(3, 1, 2048)),
        ("without-weights.keras", zipped(KERAS)),
        ("half.keras", zipped(KERAS | {"model.weights.h5": hdf5()[:5000]})),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
async def test_an_interrupted_save_is_refused(tmp_path, name, content):
    with pytest.raises(WeightlineError, match=f"'{name}' is cut short"):
        await check(tmp_path, {name: content}, allow_incomplete=True)


async def test_sound_files_that_resemble_one_pass(tmp_path):
    files = {
        "whole.pt": zipped(TENSORS | {"m/data/1": bytes(8)} | CLOSING),
        "script.pt": zipped({"m/constants/0": bytes(8), "m/data.pkl": naming(b"0")} | CLOSING),
        "no-pickle.zip": zipped({"m/data.pkl": b"\x80\x02X\xff\xff"}),
        "flushed.h5": superblock(0, 1, 9000),
        "padded.h5": superblock(0, 0, 8000),
        "old-writer.h5": superblock(0, 3, 8000),
        "m.keras": zipped(KERAS | {"model.weights.h5": hdf5()}),
        "numpy.keras": zipped(KERAS | {"model.weights.npz": zipped({})}),
        "settings.zip": zipped(KERAS),
        "m.pt.weights.json": b"[0.25, 0.75]",
    }
    await check(tmp_path, files)


@pytest.mark.parametrize("missing", range(3))
async def test_a_missing_shard_of_keras_is_refused(tmp_path, missing):
    shards = [f"model_0000{number}.weights.h5" for number in range(3)]
    index = json.dumps({"weight_map": {"/layers/a/vars": shards[0], "/layers/b/vars": shards[1:]}})
    await check(tmp_path, {"model.weights.json": index.encode()} | dict.fromkeys(shards, hdf5()))
    (tmp_path / shards[missing]).unlink()
    with pytest.raises(WeightlineError, match=f"names the shard '{shards[missing]}', which is missing"):
        await check(tmp_path, {})
