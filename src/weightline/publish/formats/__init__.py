"""Readers for the headers of model formats. Each tells whether a file is whole, and what else it needs.

They read a few blocks of a file, wherever it is, and never run anything that it holds.
"""

from weightline.publish.formats import archives, gguf, onnx, safetensors
from weightline.publish.formats.base import BrokenFile, Contents, Reader

__all__ = ["BrokenFile", "Contents", "Reader", "read_contents"]


def read_contents(path: str, head: bytes, file: Reader) -> Contents:
    """Checks a file and reads what it holds.

    The format is told from the first bytes, as loaders do. A file in no known format passes.
    """
    if head.startswith(gguf.MAGIC):
        return gguf.read(file)
    if head.startswith(archives.ZIP_MAGIC):
        archives.check_zip(file)
    elif head.startswith(archives.TORCH_MAGIC):
        archives.check_legacy_torch(file)
    elif head.startswith(archives.HDF5_MAGIC):
        archives.check_hdf5(file)
    elif path.lower().endswith(".onnx") and onnx.BEGINNING.match(head):
        return onnx.read(file)
    elif path.lower().endswith((".safetensors", ".sft")) and safetensors.begins(head):
        return safetensors.read(file)
    return Contents()
