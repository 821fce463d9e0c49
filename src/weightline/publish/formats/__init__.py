"""Readers for the headers of model formats. Each tells whether a file is whole, and what else it needs.

They read a few blocks of a file, wherever it is, and never run anything that it holds.
"""

import re

from weightline.publish.formats import archives, distributed, gguf, onnx, safetensors
from weightline.publish.formats.base import FAILURE, SHORT_TEXT, BrokenFile, Contents, Reader

__all__ = [
    "WEIGHTS",
    "BrokenFile",
    "Contents",
    "Reader",
    "begins_like_weights",
    "is_description",
    "is_named_like_a_model",
    "is_weights",
    "needs_header",
    "read_contents",
]

_WITH_HEADERS = (
    *(".safetensors", ".sft", ".gguf", ".onnx", ".pt", ".pth", ".pt2", ".ckpt"),
    *(".h5", ".hdf5", ".keras", ".npz", ".msgpack", ".engine", "pytorch_model.bin"),
)
"""Names of files that can be neither empty nor begin with zeros alone. Any other .bin may be raw data."""
WEIGHTS = (*_WITH_HEADERS, ".bin", ".tensors", ".distcp", ".onnx_data", ".onnx.data")
_UNREAD_FORMATS = re.compile(
    r"\.(plan|nemo|tflite|llamafile|mar|ptl|pte|torchscript|pkl|pb|npy|tar|zip|data-\d+-of-\d+)$"
)
_TRAINERS_STATE = re.compile(r"(^|/)(training_args|optimizer|scheduler|scaler|rng_state)[^/]*$")
_DESCRIPTION = re.compile(
    r"\.(json|ya?ml|md|txt|py|jinja|png|jpe?g|pdf)$|(^|/)(LICENSE|NOTICE|\.git\w+)$"
    r"|(^|/)(tokenizer|spiece|sentencepiece\.bpe)\.model$|\.tiktoken$"
)
_MAGICS = (gguf.MAGIC, archives.ZIP_MAGIC, *archives.TORCH_MAGICS, archives.HDF5_MAGIC)
_LENGTH_BYTES = 8
_ARCHIVE = re.compile(rb"\x1f\x8b\x08(?!\0{5}\{)|.{257}ustar(\x0000|  \0)", re.DOTALL)
"""A safetensors header of 559,903 bytes begins like gzip."""
_TORCH_ZIP = re.compile(rb".{4}[\0\x14]\0.{24}[\w.-]+/data\.pkl", re.DOTALL)
"""The first member of PyTorch's archives, after whatever stands for the magic."""
_TEXT = re.compile(rb"[^\0-\x08\x0e-\x1f]+")
_ANSWER = re.compile(rb"\A\W*(\{\s*\x22|<\??\w)|" + FAILURE.pattern, re.IGNORECASE)
"""Any other text may be a stand-in for weights, as in a trial, unless it lies among a real model's files."""


def read_contents(path: str, head: bytes, file: Reader) -> Contents:
    """Checks a file and reads what it holds.

    The format is told from the first bytes, as loaders do. A file in no known format passes.
    """
    name = path.lower()
    if name.endswith(_WITH_HEADERS) and any(magic != head and magic.startswith(head) for magic in _MAGICS):
        raise BrokenFile("is cut short inside its header")
    if name.endswith((".safetensors", ".sft")) and len(head) < _LENGTH_BYTES:
        raise BrokenFile("is cut short inside its header")
    if name.endswith((".safetensors", ".sft", ".gguf", ".onnx")) and _ARCHIVE.match(head):
        raise BrokenFile("is a tar or gzip archive, not the weights in it")
    if head.startswith(gguf.MAGIC):
        return gguf.read(file)
    if distributed.METADATA.search(path) and distributed.BEGINNING.match(head):
        return distributed.read(file)
    if head.startswith(archives.ZIP_MAGIC) and name.endswith(".distcp"):
        archives.check_zips(file)
    elif head.startswith(archives.ZIP_MAGIC):
        return Contents(doubt=archives.check_zip(file, name))
    elif head.startswith(archives.TORCH_MAGICS):
        archives.check_legacy_torch(file)
    elif head.startswith(archives.HDF5_MAGIC):
        archives.check_hdf5(file)
    elif name.endswith((".h5", ".hdf5")) and (start := archives.find_hdf5(file)):
        archives.check_hdf5(file, start)
    elif needs_header(name) and not any(head):
        raise BrokenFile("has only zeros where its header should be")
    elif name.endswith(".onnx") and onnx.BEGINNING.match(head):
        return onnx.read(file)
    elif safetensors.begins(head) and (
        name.endswith((".safetensors", ".sft")) or safetensors.has_traces(head)
    ):
        return safetensors.read(file)
    elif name.endswith((".safetensors", ".sft")) and safetensors.has_traces(head):
        raise BrokenFile("has a damaged safetensors header")
    elif name.endswith((".safetensors", ".sft")) and safetensors.is_overwritten(head, file):
        return Contents(doubt="has noise where its header should be")
    elif name.endswith(".gguf") and gguf.has_traces(head):
        raise BrokenFile("has a damaged GGUF header")
    elif needs_header(name) and _TORCH_ZIP.match(head):
        raise BrokenFile("has a damaged zip header")
    elif needs_header(name) and file.size == len(head) and _is_text(head):
        return Contents(is_checked=False, is_text=True, doubt=SHORT_TEXT if _ANSWER.search(head) else None)
    else:
        return Contents(is_checked=False)
    return Contents()


def _is_text(content: bytes) -> bool:
    """A single word, such as `weights`, says nothing unless it is a server's."""
    says_something = len(content.split()) > 1 or not content.isascii() or _ANSWER.search(content)
    return bool(says_something and _TEXT.fullmatch(content)) and "\ufffd" not in content.decode(
        errors="replace"
    )


def begins_like_weights(head: bytes) -> bool:
    """Whether these first bytes leave no doubt, whatever the file is called."""
    return (
        bool(gguf.BEGINNING.match(head))
        or head.startswith((*archives.TORCH_MAGICS, archives.HDF5_MAGIC))
        or (head.startswith(archives.ZIP_MAGIC) and b"/data.pkl" in head)
        or (safetensors.begins(head) and safetensors.has_traces(head))
    )


def is_named_like_a_model(name: str) -> bool:
    """Also in a format that has no reader here."""
    return name.lower().endswith(WEIGHTS) or bool(_UNREAD_FORMATS.search(name.lower()))


def is_weights(path: str) -> bool:
    return is_named_like_a_model(path) and not _TRAINERS_STATE.search(path)


def is_description(path: str) -> bool:
    """Whether it surely holds no weights. Many files are neither."""
    return bool(_DESCRIPTION.search(path) or _TRAINERS_STATE.search(path))


def needs_header(name: str) -> bool:
    return name.endswith(_WITH_HEADERS) or bool(re.search(r"(pytorch|adapter)_model[^/]*\.bin$", name))
