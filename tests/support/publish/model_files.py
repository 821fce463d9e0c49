"""Small files in the formats that models are saved in."""

import io
import json
import pickle
import struct
import zipfile

from tests.support.origin.stand_in import noise
from weightline.publish.formats import archives

MIB = 1024 * 1024


def zipped(members: dict[str, bytes], compression: int = zipfile.ZIP_STORED) -> bytes:
    with zipfile.ZipFile(buffer := io.BytesIO(), "w", compression) as archive:
        for name, content in members.items():
            archive.writestr(name, content)
    return buffer.getvalue()


def array(kind: str, shape: tuple[int, ...], size: int) -> bytes:
    header = f"{{'descr': {kind}, 'fortran_order': False, 'shape': {shape}, }}".ljust(117) + "\n"
    return b"\x93NUMPY\x01\0" + struct.pack("<H", len(header)) + header.encode() + bytes(size)


def safetensors(*names: str, size: int = 1000) -> bytes:
    tensors = {
        name: {"dtype": "U8", "shape": [size], "data_offsets": [n * size, (n + 1) * size]}
        for n, name in enumerate(names)
    }
    header = json.dumps({"__metadata__": {"format": "pt"}} | tensors).encode()
    return len(header).to_bytes(8, "little") + header + noise(size * len(names))


def index(**shards: str) -> bytes:
    return json.dumps({"metadata": {}, "weight_map": shards}).encode()


def gguf(order="<", version=3, **metadata: int) -> bytes:
    count = "I" if version == 1 else "Q"

    def text(value: str) -> bytes:
        return struct.pack(order + count, len(value)) + value.encode()

    tokens = b"".join(text(f"token {n}") for n in range(9000))
    head = b"GGUF" + struct.pack(f"{order}I2{count}", version, 2, len(metadata) + 1)
    head += text("tokenizer.ggml.tokens") + struct.pack(f"{order}II{count}", 9, 8, 9000) + tokens
    for key, value in metadata.items():
        head += text(key.replace("_", ".")) + struct.pack(f"{order}IH", 2, value)
    # 1,024 floats, and then 512 rows of Q4_K.
    head += text("a") + struct.pack(f"{order}I{count}IQ", 1, 1024, 0, 0)
    head += text("b") + struct.pack(f"{order}I2{count}IQ", 2, 256, 512, 12, 4096)
    return head + bytes(-len(head) % 32) + noise(4096 + 512 * 144)


def field(number: int, content: bytes) -> bytes:
    size, encoded = len(content), b""
    while size >= 0x80:
        size, encoded = size >> 7, encoded + bytes([size & 0x7F | 0x80])
    return bytes([number << 3 | 2]) + encoded + bytes([size]) + content


def external(**facts: object) -> bytes:
    pairs = (field(1, key.encode()) + field(2, str(value).encode()) for key, value in facts.items())
    return b"".join(field(13, pair) for pair in pairs) + b"\x70\x01"


def onnx(graph: bytes) -> bytes:
    return b"\x08\x09" + field(2, b"test") + field(7, graph)


def torch_zip() -> bytes:
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        archive.writestr("archive/data.pkl", pickle.dumps({}))
        archive.writestr("archive/data/0", noise(200_000))
    return buffer.getvalue()


def legacy_torch() -> bytes:
    storage = b"(U\x07storagectorch\nHalfStorage\nU\x010U\x03cpuM\x10\x27NtQ"
    weights = (
        b"\x80\x02ccollections\nOrderedDict\n)RU\x01wctorch._utils\n_rebuild_tensor_v2\n(" + storage + b"tRs."
    )
    before, after = pickle.dumps(1001, 2) + pickle.dumps({}, 2), pickle.dumps(["0"], 2)
    return archives.TORCH_MAGICS[0] + before + weights + after + struct.pack("<Q", 10_000) + noise(20_000)


def hdf5() -> bytes:
    return (archives.HDF5_MAGIC + b"\x02\x08\x08\x00" + struct.pack("<3Q", 0, 0, 9000)).ljust(9000, b"x")


def tensors() -> bytes:
    with zipfile.ZipFile(out := io.BytesIO(), "w") as archive:
        archive.writestr("archive/data/0", noise(1000))
    return out.getvalue() * 3


def pipeline(*parts: str) -> bytes:
    """The model_index.json of diffusers."""
    named = {part: ["diffusers", part.title()] for part in parts}
    return json.dumps({"_class_name": "Pipeline", "image_encoder": [None, None]} | named).encode()
