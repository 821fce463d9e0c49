"""Files that a framework closed properly, or left plausible, although its save did not finish."""

import io
import pickle
import random
import struct
import tracemalloc
import zipfile

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tests.support.origin.stand_in import noise
from tests.support.publish.model_files import array, hdf5, zipped
from tests.support.publish.publishing import check
from weightline.publish.formats import Reader, archives
from weightline.publish.upload import upload
from weightline.records.reasons import WeightlineError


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


PACKAGE_CLOSING = {"m/.data/version": b"6\n", "m/byteorder": b"little", "m/.data/serialization_id": b"1"}


PACKAGE = {"m/.data/0.storage": bytes(8), "m/model/model.pkl": b"."} | PACKAGE_CLOSING


EXPORT_CLOSING = {"m/archive_format": b"pt2", "m/archive_version": b"0"} | PACKAGE_CLOSING


EXPORT = {"m/data/weights/weight_0": bytes(8), "m/data/constants/tensor_0": bytes(8)} | EXPORT_CLOSING


NESTED = b"\x80\x02c__builtin__\ngetattr\nc__main__\nModel\nU\x06Config\x86R)\x810" + naming(b"0", b"1")[2:]
"""An object of `Model.Config` stands before the tensors."""


BY_VALUE = b"\x80\x02ccloudpickle\n_make_class\n)R)R)\x81}bK\x01K\x02sK\x03a0" + naming(b"0", b"1")[2:]
"""What a call returns is called, makes an object, and is filled, as when cloudpickle stores a class."""


UNFINISHED = {
    "by-value.pt": zipped(TENSORS | {"m/data.pkl": BY_VALUE} | CLOSING),
    "export.pt2": zipped(EXPORT),
    "empty.pt2": zipped(EXPORT_CLOSING),
    "package.pt": zipped(PACKAGE),
    "empty.pt": zipped(PACKAGE_CLOSING),
    "nested.pt": zipped(TENSORS | {"m/data.pkl": NESTED} | CLOSING),
    "stored.npz": zipped({"a.npy": array("'<f4'", (2,), 8), "b.npy": array("'<f4'", (3, 5), 59)}),
    "compressed.npz": zipped({"a.npy": array("'<U3'", (9000,), 107_999)}, zipfile.ZIP_DEFLATED),
    "before-its-header.npz": zipped({"a.npy": b""}),
}


@pytest.mark.parametrize("name", UNFINISHED)
async def test_an_interrupted_export_is_refused(tmp_path, name):
    with pytest.raises(WeightlineError, match=f"'{name}' is cut short: its save was interrupted"):
        await check(tmp_path, {name: UNFINISHED[name]}, allow_incomplete=True)


def compiled(*names: str, beside: dict[str, bytes] = EXPORT_CLOSING) -> bytes:
    """A package of AOTInductor's, with these files after its sources."""
    names = ("a.wrapper.cpp", "a.wrapper_metadata.json", *names)
    return zipped({f"m/data/aotinductor/model/{name}": b"x" for name in names} | beside)


@pytest.mark.parametrize(
    "content",
    [
        compiled(),
        compiled("a.wrapper_weights.blob"),
        compiled("CMakeLists.txt", "script.ld"),
        compiled("a.so", beside=EXPORT),
        compiled("a.so", beside=EXPORT_CLOSING | {"m/data/aotinductor/second/b.cpp": b"x"}),
    ],
    ids=["sources", "blob", "sources only", "weights", "second model"],
)
async def test_an_interrupted_compiled_package_is_refused(tmp_path, content):
    with pytest.raises(WeightlineError, match=r"'m\.pt2' has .* interrupted save.*--allow-incomplete"):
        await check(tmp_path, {"m.pt2": content})
    await check(tmp_path, {}, allow_incomplete=True)


async def test_finished_compiled_packages_pass(tmp_path):
    files = {
        "default.pt2": compiled("a.so"),
        "windows.pt2": compiled("a.pyd"),
        "sources.pt2": compiled("CMakeLists.txt", "consts.o"),
        "mapped.pt2": compiled("CMakeLists.txt", "a.wrapper_serialized_weights.bin"),
        "exported.pt2": compiled("a.so", beside=EXPORT | {"m/data/weights/model_weights_config.json": b"{}"}),
    }
    await check(tmp_path, files)


@pytest.mark.parametrize("compression", [zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED])
@pytest.mark.parametrize("name", ["m.npz", "m.keras"])
async def test_an_archive_whose_last_write_was_counted_but_lost_is_refused(tmp_path, name, compression):
    member, head = ("a.npy", array("'|u1'", (200_000,), 0)) if name == "m.npz" else ("m.h5", b"x")
    body = random.Random(0).randbytes(200_000)

    def save(write_body) -> bytes:
        archive = zipfile.ZipFile(buffer := io.BytesIO(), "w", compression)
        with archive, archive.open(member, "w", force_zip64=True) as out:
            out.write(head + body[:100_000])
            write_body(out, buffer)
        return buffer.getvalue()

    def lose(out, buffer):
        at, packed = buffer.tell(), out._compress_size
        out.write(body[100_000:])
        # Ctrl-C takes effect when the checksum or the compressor returns, before their result is written.
        buffer.truncate(buffer.seek(at))
        out._compress_size = packed

    await check(tmp_path, {name: save(lambda out, _: out.write(body[100_000:]))})
    with pytest.raises(WeightlineError, match=f"lacks the end of '{member}'"):
        await check(tmp_path, {name: save(lose)}, allow_incomplete=True)


async def test_finished_exports_pass(tmp_path):
    files = {
        "export.pt2": zipped(EXPORT | {"m/models/model.json": b"{}"}),
        "compiled.pt2": compiled("a.so", "weights_config.json", beside=EXPORT),
        "extras.pt2": zipped({"m/extra/notes": b"x"} | EXPORT_CLOSING),
        "package.pt": zipped(PACKAGE | {"m/.data/extern_modules": b"torch\n"}),
        "nested.pt": zipped(TENSORS | {"m/data.pkl": NESTED, "m/data/1": bytes(8)} | CLOSING),
        "by-value.pt": zipped(TENSORS | {"m/data.pkl": BY_VALUE, "m/data/1": bytes(8)} | CLOSING),
        "stored.npz": zipped({"a.npy": array("'<f4'", (3, 5), 60)}),
        "compressed.npz": zipped({"a.npy": array("'<U3'", (9000,), 108_000)}, zipfile.ZIP_DEFLATED),
        "bzip.npz": zipped({"a.npy": array("'<f4'", (), 4)}, zipfile.ZIP_BZIP2),
        "no-elements.npz": zipped({"a.npy": array("'<f4'", (0, 5), 0)}),
        "objects.npz": zipped({"a.npy": array("'|O'", (9000,), 10)}),
        "records.npz": zipped({"a.npy": array("[('x', '<f4')]", (2,), 8)}),
    }
    await check(tmp_path, files)


def test_a_long_pickle_is_not_read_opcode_by_opcode(monkeypatch):
    content = zipped({"m/data.pkl": pickle.dumps(list(range(100_000)), 2)} | CLOSING)
    reads, read = [], Reader.read
    monkeypatch.setattr(Reader, "read", lambda file, size=-1: reads.append(size) or read(file, size))
    archives.check_zip(Reader(len(content), b"", lambda start, end: content[start:end]))
    assert len(reads) < 1000


SIZE = 64_000_000


@pytest.fixture(scope="module")
def archive() -> bytes:
    return zipped({"a.npy": array("'|u1'", (SIZE,), 0) + noise(SIZE)}, zipfile.ZIP_DEFLATED)


async def test_a_server_that_ignores_ranges_is_not_asked_for_each_block(origin, archive):
    served, requests = [archive], []

    async def handle(request):
        requests.append(request)
        return web.Response(body=served[-1], headers={"etag": f'"{len(served)}"'})

    async with RawTestServer(handle) as server:
        await upload(url := str(server.make_url("/m.npz")), origin.writer())
        assert len(requests) <= 14
        served.append(archive[: SIZE // 2] + bytes(100_000) + archive[SIZE // 2 + 100_000 :])
        with pytest.raises(WeightlineError, match="lacks the end of"):
            await upload(url, origin.writer())


async def test_blocks_that_have_been_unpacked_are_not_kept(tmp_path, archive):
    (tmp_path / "m.npz").write_bytes(archive)
    tracemalloc.start()
    try:
        await check(tmp_path, {})
        assert tracemalloc.get_traced_memory()[1] < SIZE / 2
    finally:
        tracemalloc.stop()
