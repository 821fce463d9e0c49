"""Layouts in which a small file calls for others: sentence-transformers, MLC, OpenVINO and TensorFlow."""

import posixpath
import re
from collections.abc import Iterator

import msgspec

from weightline.publish.formats import is_description, is_weights
from weightline.publish.layouts.base import Finding, Listing, Verdict, beside

_MODULES, _MLC_CACHES = "modules.json", ("ndarray-cache.json", "tensor-cache.json")
_WITH_WEIGHTS = (
    *(".Dense", ".LayerNorm", ".CNN", ".LSTM", ".WeightedLayerPooling"),
    *(".WordEmbeddings", ".StaticEmbedding", ".Transformer", ".CLIPModel"),
)
_OPENVINO = re.compile(r"(openvino_.+)\.xml")
_TENSORFLOW_INDEX = re.compile(r"(variables|.*ckpt[-\d]*)\.index")
"""Vector stores have files of this ending too, so only TensorFlow's usual names count."""
_TENSORFLOW_DATA = re.compile(r"(.+)\.data-\d{5}-of-\d{5}")


class _Module(msgspec.Struct):
    path: str
    type: str


class _Shard(msgspec.Struct, rename="camel"):
    data_path: str
    nbytes: int


class _Cache(msgspec.Struct):
    records: list[_Shard]


def read_modules(listing: Listing) -> Iterator[Verdict]:
    """Without its pooling, an engine may fall back on another and give other vectors."""
    for path, modules in listing.documents(_MODULES, list[_Module]):
        own = [each for each in modules or () if each.type.startswith("sentence_transformers.")]
        # That one has no settings, and an empty folder does not survive a download.
        folders = [
            beside(path, each.path)
            for each in own
            if each.path.strip("./") and not each.type.endswith("Normalize")
        ]
        absent = [
            folder
            for folder in folders
            if not (listing.under(folder) or listing.under(folder, left_out=True))
            and listing.selection.would_take(f"{folder}/config.json")
        ]
        findings = [listing.lack(path, "names the module", folder) for folder in absent]
        for module in (each for each in own if each.type.endswith(_WITH_WEIGHTS)):
            weights = beside(path, posixpath.join(module.path, "model.safetensors"))
            # The first module often has the top folder, in which the others lie.
            others = tuple(f"{each}/" for each in folders if not weights.startswith(f"{each}/"))
            files = [
                file for file in listing.under(posixpath.dirname(weights)) if not file.startswith(others)
            ]
            is_needed = listing.selection.would_take(weights) or any(map(is_weights, listing.sizes))
            if files and all(map(is_description, files)) and is_needed:
                findings.append(listing.lack(path, "names a module that needs", weights))
        if own:
            yield Verdict("sentence-transformers", path, findings=tuple(findings))


def read_mlc(listing: Listing) -> Iterator[Verdict]:
    for path, cache in (found for name in _MLC_CACHES for found in listing.documents(name, _Cache)):
        shards = {beside(path, each.data_path): each.nbytes for each in cache.records} if cache else {}
        present = tuple(shard for shard in shards if listing.sizes.get(shard))
        findings = [listing.lack(path, "names the shard", shard) for shard in shards.keys() - present]
        findings += (
            Finding(shard, f"has {listing.sizes[shard]} bytes, and its index says {shards[shard]}")
            for shard in present
            if listing.sizes[shard] < shards[shard]
        )
        if shards:
            absent_bytes = None if present else sum(shards.values())
            in_order = tuple(sorted(findings, key=lambda finding: (finding.lacks, finding.path)))
            yield Verdict("MLC", path, (path, *present), in_order, absent_bytes=absent_bytes)


def read_pairs(listing: Listing) -> Iterator[Verdict]:
    """A graph or an index without its data is only a remnant if the model is here in another form."""
    halves = [
        ("OpenVINO", path, beside(path, f"{found[1]}.bin")) for path, found in listing.matching(_OPENVINO)
    ]
    data = {beside(path, found[1]): path for path, found in listing.matching(_TENSORFLOW_DATA)}
    halves += [("TensorFlow", path, f"{prefix}.index") for prefix, path in data.items()]
    halves += [
        ("TensorFlow", path, f"{prefix}.data-00000-of-00001")
        for path, found in listing.matching(_TENSORFLOW_INDEX)
        if (prefix := beside(path, found[1])) not in data
    ]
    paired = {file for _, *pair in halves for file in pair}
    if any(
        is_weights(path) and not _TENSORFLOW_DATA.fullmatch(path) for path in listing.sizes.keys() - paired
    ):
        return
    for layout, path, other in halves:
        if other not in listing.sizes:
            yield Verdict(layout, path, findings=(listing.lack(path, "cannot be loaded without", other),))
