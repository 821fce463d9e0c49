from collections import Counter
from random import Random
from time import process_time

from msgspec import json

from weightline.policy.footprint import Room, in_blocks, overhead, subfolders
from weightline.records.manifests import MANIFEST_FORMAT, FileEntry, Manifest


def manifest(paths: list[str], folders: tuple[str, ...] = ()) -> Manifest:
    files = tuple(FileEntry(path, 1, "0" * 64, 1, "0" * 64) for path in sorted(paths))
    return Manifest(MANIFEST_FORMAT, "a:1", files, folders)


def listing_every_folder(version: Manifest) -> Room:
    folders = subfolders(version)
    entries = Counter(dict.fromkeys(["", *folders], 24))
    for path in (*folders, *(file.path for file in version.files)):
        parent, _, name = path.rpartition("/")
        entries[parent] += 2 * (12 + len(name.encode()))
    record = 9 + len(json.encode(version))
    return Room(in_blocks(record) + sum(map(in_blocks, entries.values())), 1 + len(entries))


def test_the_room_for_folders_is_that_of_listing_each():
    for seed in range(200):
        rng = Random(seed)
        names = [stem + "x" * rng.choice([0, 0, 240]) for stem in ("a", "a-", "a.b", "é", *"bcdefghijklm")]
        names = names[: rng.choice([2, 4, 16])]
        paths = {
            "/".join(rng.choices(names, k=rng.randint(1, 4))) + "!" for _ in range(rng.choice([1, 5, 300]))
        }
        empty = tuple(sorted(path.replace("!", "?") for path in paths if rng.random() < 0.1))
        version = manifest(list(paths), empty)
        assert overhead(version) == listing_every_folder(version), seed


def test_deep_paths_cost_little_more_than_shallow_ones():
    def cost_s(middle: str) -> float:
        paths, began = [f"{number:04}/{middle}w" for number in range(2_000)], process_time()
        overhead(manifest(paths))
        return process_time() - began

    assert cost_s("a/" * 508) < 0.3 + 10 * cost_s(("a" * 253 + "/") * 4)
