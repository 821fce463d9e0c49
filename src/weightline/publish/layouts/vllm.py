"""vLLM's sharded state: `model-rank-R-part-P`, both counted from 0. No file states how many there are."""

import posixpath
import re
from collections import defaultdict
from collections.abc import Iterator

import msgspec

from weightline.publish.layouts.base import Listing, Verdict, first_missing

_PART = re.compile(r"model-rank-(\d{1,4})-part-(\d{1,5})(\.safetensors|\.bin)")


class _Config(msgspec.Struct):
    num_attention_heads: int = 0


def read(listing: Listing) -> Iterator[Verdict]:
    states: defaultdict[tuple[str, str], dict[int, dict[int, str]]] = defaultdict(dict)
    for path, found in listing.matching(_PART):
        states[posixpath.dirname(path), found[3]].setdefault(int(found[1]), {})[int(found[2])] = path
    configs = dict(listing.documents("config.json", _Config))
    for (folder, suffix), parts in states.items():
        # vLLM divides the heads evenly, which shows most losses of a last rank.
        config = configs.get(posixpath.join(folder, "config.json")) or _Config()
        count = max(parts) + 1 + bool(config.num_attention_heads % (max(parts) + 1))
        ranks = tuple(tuple(parts.get(rank, {}).values()) for rank in range(count))
        files = tuple(file for own in ranks for file in own)
        tensors = [_tensors(listing, own) for own in ranks]
        fullest = max(range(len(ranks)), key=lambda rank: (len(tensors[rank]), len(ranks[rank])))
        findings = []
        for rank, own in enumerate(ranks):
            missing = first_missing(parts.get(rank, {}))
            # Every rank has its slice of every tensor, which shows that a last part is lost.
            is_short = len(own) < len(ranks[fullest]) and tensors[rank] < tensors[fullest]
            if not own or missing < len(own) or is_short:
                absent = posixpath.join(folder, f"model-rank-{rank}-part-{missing}{suffix}")
                findings.append(listing.lack((own or files)[0], "is one of several parts, like", absent))
        yield Verdict("vLLM sharded state", files[0], files, tuple(findings), ranks)


def _tensors(listing: Listing, files: tuple[str, ...]) -> set[str]:
    return {name for file in files if file in listing.headers for name in listing.headers[file].tensors or ()}
